# B1353. A member that had missed a rotation forgot no block, and would fill its disk

## How it showed

A tester (a model) suspected it by reading, and a test with fake nodes showed it. Such a member may be [needed for a majority](B1351-files-that-differ-about-final-blocks.md).

## Cause

A member forgot only blocks that its state had reached, and the state stops below a block that the genesis file disowns.

## Fix

Once it lacks room, the member also forgets the blocks up to a disowned one that another member's node has finalized.

## Tests

`TestAMemberThatMissedARotationStillForgetsFinalBlocksAndLeadsWithTheNewFile` was seen to fail without the fix.

## Cost

When it gets the new file, it takes those blocks from its node, and that from its peers.
