# B3623. Thirty seconds without a block deleted all extra blocks, though that made no room for a skip

**Fixed.** They go only if they take as much as is lacking, and the log says so first.

## How it showed

A tester (a model) found it before any release, on a fake clock. The node deleted 94 of its 104 blocks in silence, and still waited for room.
With 300 GB of state on a disk of 500, one such stall would have cost 75 GB of the blocks that returning peers need.

## Cause

The blocks gave way whenever any room was lacking. They are a quarter of the state, and a skip may lack all of it.

## Fix

`GiveWay` compares what is lacking with the logs that would go.

## Tests

`TestExtraBlocksGiveWayToASecondStateOnlyIfThatMakesRoom` fails without the fix.
