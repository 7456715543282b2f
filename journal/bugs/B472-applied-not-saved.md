# B472. An archive replayed everything if a block that had lately become final was damaged too

## How it showed

Found by a tester of the fix of B58, on real processes.

One value was lost from an archive's state and from its block. The node threw its sound state away, and applied 301 blocks where 11 would have done. No answer was wrong.

## Cause

A repair spares the replay only of blocks that are whole, or are known to have been applied. It went by the saved height of those, which rises only with the next commit, and so lagged on a still chain.

## Fix

The repair goes by the height that the node knows, and a clean stop saves that.
If the node is killed before it is saved, and the next start finds both the state and such a block damaged, it still replays: nothing on disk then says that the block was checked.

## Tests

`TestAStopSavesHowFarTheFinalBlocksHaveBeenApplied`. The tester's case passes on real processes. The height in memory has no test of its own.

## Cost

A clean stop may make one more commit.

## Review

A tester who did not write the fix ran the case again on real processes, and 11 blocks were applied. On a full disk a clean stop exits with 73, as it did before the fix, and loses nothing.
343 starts of three nodes amid reorgs, after clean stops, kills and kills during a stop, reported no loss and gave no wrong answer. The height in memory was only read.
