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

## Review

Nothing broke. The test fails without the fix, and no existing test changed.

On three real nodes, 600 queries waited for a finalized height, with no later block to wake them. The certificate came after its blocks, before them, block by block, for a lighter branch, and while a node was frozen.
All were answered rightly, at most 29 ms after the status was seen to show that height. Without the fix the first case took all 6 s of `waitMs`.

Only read: the status is published before the feed is told, and a query takes the channel before it reads the status, so no wake-up is lost between them. A skip ahead was not tried.
