# B949. A query that waited for a finalized height was not woken by the certificate

## How it showed

Found by a tester, by reading, and then shown in a test with a real node.

`tessel_getState` with `"finalized"` and `minHeight` was answered only at the next block, or at the end of `waitMs`, though the certificate had come earlier. The answer was right.

## Cause

It waited on the feed's channel, which is closed only when the head or the mode changes.

## Fix

The feed has a second channel, for the finalized block and the mode, and such a query waits on that. A certificate still wakes no subscriber.

## Tests

`TestACertificateAloneEndsAWaitForAFinalizedHeight` in `rpc` fails without the fix.

## Cost

None known.
