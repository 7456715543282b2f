# B968. A new checkpoint that is dated ahead passes for a new block

**Open.** It takes a wrong clock, the node's or the sequencer's.

## How it showed

Found by a tester who reviewed [B940](B940-saved-head-dated-ahead.md), on real processes, in 2 runs of 2. Twenty blocks were dated two minutes ahead, and the chain stopped. A node that had ten of them was started with the twentieth as its `--checkpoint`.
It went live at that very block, passed `/readyz`, and answered with `stale: false` under `maxAgeMs: 1000`. Promise 3 wants a head that was signed after the start.
With right dates it stayed `syncing`, and so did a node on an empty directory.

## Cause

`liveness.DateStart` takes the highest final block before `finality.Resume` has added a checkpoint that the directory had not seen.

## Fix

None has landed. To take the higher of that block and the checkpoint made the test pass, but was not run on real processes.

## Tests

`TestBugANewCheckpointThatIsDatedAheadPassesForANewBlock` is expected to fail. `TestRightlyDatedBlocksFromBeforeAStartAreNotNew` is its control.

## Cost

None.
