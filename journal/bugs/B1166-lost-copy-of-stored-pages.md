# B1166. A lost copy of the state's pages was not written again, if the pages did not fit in memory

## How it showed

Report `store/05`, by a tester (a model) of the storage. The node said that it would write the copy again, and did not. Losing the other copy then cost 40% of a sound state, against P13.

## Cause

A checkpoint copied the pointers of stored pages, and not the pages. On a quiet chain no checkpoint was due at all.

## Fix

A lost copy marks the end of the page log. Before the next checkpoint, every stored node below the mark is written again, in steps between which blocks may come. That holds for an unfinished snapshot too. Such a checkpoint is now due at once.

## Tests

`TestALostCopyOfStoredPagesIsWrittenAgain` and `TestALostCopyOfThePagesIsWrittenAgainThoughNoBlockComes`. Seen to fail without the fix.

## Cost

That checkpoint, or a stop, reads and writes all the pages once: about a fiftieth of the state.
