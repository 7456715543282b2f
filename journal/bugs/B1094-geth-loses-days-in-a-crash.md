# B1094. With the guide's command, one crash could leave geth behind the node's history, or unable to start

## How it showed

Reports `rollup/07` and `spec/09`, by two testers (models). geth was killed at block 252, came back at block 2, and needed blocks that the node had pruned. Killed after a reorg of 150 blocks, it exited at every start with a gap in its state history.

## Cause

Both come from geth's write buffer, which on a quiet rollup does not fill for days. A crash loses all of it. And since the state on disk has not moved, geth takes the journal of its last clean stop for current, though a deep reorg has cut the history under it.

## Fix

The guide's command and the example now start geth with `--cache.gc 0`, which leaves it no such buffer. A crash then loses the last 128 states, and an outdated journal is seen to be so.

`tessel-engine` cannot do this itself, or check it: the Engine API has no way to have a state saved. Nor can it use geth's own copies of the lost blocks, which geth deletes if it falls below those that it has frozen. **A geth that is run with the earlier command still has both faults.**

## Tests

`TestACrashTakesGethBackOnlyByItsStatesInMemoryAlsoAfterADeepReorg` in `examples/ethereum`, which was seen to fail without the setting.

## Cost

geth writes a state for every block. That was not measured.
