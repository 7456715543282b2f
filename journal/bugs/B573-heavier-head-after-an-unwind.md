# B573. After an unwind a sound node refused at a better head that was lower

## How it showed

Found by a tester of the fix of [B491](B491-unwind-left-no-floor.md), on real processes. A sound node at 60 was unwound to 55. The chain went to a heavier, shorter branch, and the node followed its blocks 49 to 53 and refused.

## Cause

The floor of an unwind was only a height.

## Fix

If the record is proven and nothing is lost, the unwind also saves the tip's weight. A heavier head ends the wait.

## Tests

`TestAfterAnUnwindAHeadThatIsHeavierThanAnyBeforeNeedNotBeAsHigh`. The tester's case holds.

## Cost

A new field in the progress, in the same format. A damaged node or a copy knows no such weight, and still waits for the height.

## Review

A tester who did not write the fix read it, and ran the first case again on real processes at `79d6df9c`. It held.
