# B574. The height of an earlier unwind passed for that of the latest

## How it showed

Found by a tester of the fix of [B491](B491-unwind-left-no-floor.md), on real processes. A node was unwound to 20, ran to 60, and was unwound to 55. It lost its state, and had `blocks/` put back from just after the first unwind. With only a peer that was behind, it answered at 20.

## Cause

The tail file marks that there is a height, and the older log supplied one.

## Fix

The height counts only if it has the tail's stamp, and a new height takes a new stamp. Otherwise it is lost, and the former head is unknown.

## Tests

`TestTheHeightOfAnEarlierUnwindDoesNotPassForTheLatest`. In the tester's case the node refuses.

## Cost

A node that loses its last commits before it has regained the height waits for a new block, or for another unwind.

## Review

A tester who did not write the fix read it, and ran the first case again on real processes at `79d6df9c`. The node refused.
