# B35. One signed header with a huge height hung `db check` and `db unwind`

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

With a saved header at height 2^50, neither command ended.

## Cause

Both visited every height up to the highest saved one.

## Fix

They pass over the stretches in which nothing is saved and nothing has to be, and no longer overflow at the greatest height.

## Tests

`TestCheckAndUnwindEndBesideAnInvalidHeaderWithAHugeHeight`, which showed it, and `TestCheckAndUnwindPassOverHeightsAtWhichNothingIsSaved`.

## Cost

None.

## Review

Someone who did not write the fix read both loops for overflow and for long empty stretches, and found nothing that a header can cause.
