# B286. A misdated header that was ruled out kept a damaged node refusing

## How it showed

Found by a reviewer of the fix of B08.

In the second review of [B08](B08-answers-from-the-past.md), in the stages' harness. A node that had lost the record of its head was shown a heavy, invalid block that was dated an hour ahead.
It then refused on a running chain, and blamed its own clock, which was right.

## Cause

A header from the future shows that the clock is behind, until a better one has an earlier time. That had to beat the best ever seen, even once this was ruled out.

## Fix

It must only beat the best that still stands (`liveness/clock.go`).

## Tests

`TestAfterALossAMisdatedHeaderThatIsRuledOutHoldsNoNodeBack` is the first case, and failed before.

## Cost

None.

## Review

Someone who did not write the fix only read it, and found nothing.
