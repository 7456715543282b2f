# B1142. A `--snapshot` that could not be used made a node empty the chain's only state

## How it showed

Report `t-stages/01`. Found by a tester (a model) of the newest fixes, on real processes. A node with no peer had lost its `.history` file. Its state file was gone, or the blocks after it were pruned. After 30 s it emptied its state, which a certificate would have saved (P13).

## Cause

The wait of [B1126](B1126-state-emptied-on-an-inference.md) ended if a file was named, whether or not it could replace the state.

## Fix

The wait ends only for a file that is open, once every final block above it has been read. A running node opens the file during that wait. The tools, which have no peers, end the wait by a setting of their own.

## Tests

`TestAStateFileEndsTheWaitForAFinalHeadOnlyIfItCanReplaceTheState` and `TestANodeThatAwaitsAFinalHeadWithNoPeerAsksForItsStateFile`. Both were seen to fail without the fix.

## Cost

The blocks are read twice. The file's own chunks are still checked only as they are loaded.
