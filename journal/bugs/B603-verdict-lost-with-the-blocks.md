# B603. A verdict that a checkpoint has set aside is lost with `blocks/`

## How it showed

Found by a tester of the fix of B582, on real processes, against P38 and what [storage.md](../../docs/storage.md#changing-the-checkpoint) says of such a verdict.

1. Block 40 of the final chain miscounts its writes. An archive at block 20 skips to the state at 80 under a checkpoint at 30. A copy of `blocks/` is made.
2. It fills its gap, and halts on block 40.
3. It is started with a checkpoint at 45 and `--history 5`. It is live, as it should be.
4. `blocks/` is put back from the copy, and it is started with the checkpoint at 30 and `--history 5`. It is live, and answers queries.

That happened in 3 runs of 3. It also ended live in one run with `blocks/` deleted. Without the loss it halted in 2 of 2, and it stayed halted if the loss came before step 3.

## Cause

`InvalidInGap` is only in the progress. `blocks.tail` says whether the node is halted, and under the checkpoint at 45 it is not.

## Fix

`InvalidInGap` is kept in the tail too, as a fourth field of its second sector, and `Progress.takeTail` takes the higher of the two. That is half of [B602](B602-lowered-checkpoint-still-vouches.md)'s rule.

## Tests

`stages.TestAVerdictOnABlockInAGapOutlastsAnOlderCopyOfTheBlocks` has lost its mark, and fails without the fix.

## Cost

40 bytes of `blocks.tail` that were unused. Older files are read as before.

## Review

A tester who did not write the fix reran the four steps on real processes, once. The node was live under the checkpoint at 45, and halted under the one at 30.
A verdict that another rule had ended did not come back from the tail after a kill. A crash between that commit and the writing of the tail was not tried.
