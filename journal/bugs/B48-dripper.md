# B48. One dripper kept a node off the tip

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A liar sent one useful chunk of each block every 1.5 s. The node, whose honest peer had every block but no chunks, was up to eight blocks behind, and answered queries a twentieth of the time.

## Cause

A block was not fetched while the relay expected to deliver it, and any useful chunk renewed that expectation.

## Fix

A deadline that chunks do not renew: a block that is not whole 4 s after its header is fetched as well, unless the downlink is full. If it is, or seems to be, the rota of [B42](B42-slow-refusals.md) still bounds the wait.

## Tests

The first case, `TestOneDripperDoesNotKeepANodeOffTheTip`, now passes: the node is at most three blocks behind.

## Cost

A dripper can still delay each block by those 4 s. Where the honest relay takes longer than that, a block may come twice: copies rose from 1.23 to 1.28 in `thin/bursts`, and from 1.42 to 1.46 in `thin/small-site` (simulated, 40 nodes, one seed).

## Review

Someone who did not write the fix read how the fetcher and the rota take over from the relay, and ran no new attack with chunks.
