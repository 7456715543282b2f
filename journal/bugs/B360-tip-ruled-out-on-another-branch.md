# B360. A tip that was ruled out took the floor of another branch with it

## How it showed

Found by the author of the last fix of [B08](B08-answers-from-the-past.md#the-stamps), by reading, and then in the stages' harness. A node that answered at block 8 had just saved a heavier rival, when it lost power and its newest log.
The rival proved invalid, or a certificate excluded it. The node then answered at block 7. Only listening to honest peers had hidden that.

## Cause

The floor is the best block that is saved, which need not be the head. Once that block is ruled out there is no floor. That is wrong if the head was on another branch. For a head on its own chain, see [B361](B361-final-ancestors-of-a-lost-tip.md).

## Fix

Each commit records whether the head is on another branch than the tip, or could move to one (`Contested`). If so, and the tip is ruled out after a loss, the former head is unknown, and the node waits for a new block.

## Tests

`TestATipOnAnotherBranchThatIsRuledOutDoesNotTakeTheFloorWithIt`, which fails in both cases without the fix.

## Cost

On a stopped chain such a node needs `tessel db unwind`, even if it has its former head. The mark stays from a reorg until the next commit.

## Review

A tester who did not write the fix ran real processes, at `64c38bcc`, and showed that it was too narrow: the floor is also needed if the head was on the tip's own chain.
A node answered at block 60, with 58 final, and one byte of block 57 was spoilt. A certificate then replaced only block 60. With an honest peer, the node answered at 56 in 9 runs of 9, and in none of 10 without the reorg.
The case of two branches was only read.
