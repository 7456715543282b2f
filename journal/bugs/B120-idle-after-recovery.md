# B120. What waits for the end of recovery began only at the next event

## How it showed

Found by the author of the fix of B62.

While B62 was being fixed, a restarted node whose peers had nothing new began its wait of 30 s for the next block a minute late.

## Cause

The end of recovery is noted at the end of a turn, after the steps that wait for it: skipping ahead, repairs and the scrub.

## Fix

It now causes another turn.

## Tests

`TestAReturningNodeThatHearsNothingNewSkipsAfterThirtySeconds`.

## Cost

None.

## Review

Someone who did not write the fix read it, and found nothing.
