# B3770. Each fall of the budget made the next checkpoint write the whole tree

**Fixed.** Giving memory back keeps the record of what has changed since the last checkpoint.

## How it showed

A model that reviewed [B3640](B3640-memory-never-given-back.md)'s fix found it before any release. The grant fell one byte below the heap, no page had to be stored, and the next checkpoint wrote 3.1 MB for a tree of 2 MB.
Nothing was lost, but a node that was short of memory paid for a whole tree and its mirror.

## Cause

The pass that stores pages did not keep its redo, so it looked like one that was too large to record.

## Tests

`TestGivingMemoryBackDoesNotMakeTheNextCheckpointWriteTheWholeTree` fails without the fix. `TestReadersAndBranchesAreExactWhileTheGrantJitters` found no fault, with the race detector either.
