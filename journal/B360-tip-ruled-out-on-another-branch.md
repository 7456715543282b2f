# B360. A tip that was ruled out took the floor of another branch with it

## How it showed

Found by the author of the last fix of [B08](B08-answers-from-the-past.md#the-stamps), by reading, and then in the stages' harness. A node that answered at block 8 had just saved a heavier rival, when it lost power and its newest log.
The rival proved invalid, or a certificate excluded it. The node then answered at block 7. Only listening to honest peers had hidden that.

## Cause

The floor is the best block that is saved, which need not be the head. Once that block is ruled out there is no floor. That is right if the head was on its chain, and not otherwise.

## Fix

Each commit records whether the head is on another branch than the tip, or could move to one (`Contested`). If so, and the tip is ruled out after a loss, the former head is unknown, and the node waits for a new block.

## Tests

`TestATipOnAnotherBranchThatIsRuledOutDoesNotTakeTheFloorWithIt`, which fails in both cases without the fix.

## Cost

On a stopped chain such a node needs `tessel db unwind`, even if it has its former head. The mark stays from a reorg until the next commit.
