# B351. A late block undid the fresh head of a damaged node that was hearing its peers out

## How it showed

Found by a reviewer of the fix of B345.

In a review of [B345](B345-head-aged-by-the-hearing.md), in the stages' harness, with a `MaxHeadAge` of 3 s. A damaged node adopted a fresh head, and 5 s later its child, which was by then 4 s old.
A minute later it still waited for "a block signed since this node started". A sound node that is given the same blocks is live.

## Cause

`floor.fresh` excused the age of only the very head that was seen to be fresh, and not of a better one that follows it.

## Fix

The age of any head that is at least as good is excused too. It must still have been signed since the start.

## Tests

`TestBugALateBlockAfterAFreshHeadDoesNotUndoTheStartOfADamagedNode` is the first case. It failed, and passes. `TestALateBlockAfterAFreshHeadDoesNotUndoTheStartOfASoundNode` is the comparison.

## Cost

None.

## Review

Someone who did not write the fix read it. It excuses no head that a sound node would refuse. But it does not excuse a lighter head after finality has ruled the fresh one out: see [B370](B370-fresh-head-ruled-out.md).
