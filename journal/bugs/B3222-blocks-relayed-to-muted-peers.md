# B3222. A node relayed every block to the peers that it had muted

**Fixed.** A peer that had missed a rotation kept its subscriptions for as long as it stayed connected, and dropped all that came.

## How it showed

A tester (a model) followed the runbook for a rotation on nine real nodes. One that stood at block 158 had received 36 MB, against 24 MB with the fix. In the simulator a muted peer was sent 1,050 chunks in a minute of 100 kB blocks.

## Cause

Muting stopped what the node heard, and not what it sent. The peer's cancellations were among what it no longer heard. So late nodes held places on thin uplinks, the signer's node's too.

## Fix

A muted peer leaves the relay within a second. Certificates go by the fetcher, and still reach it.

## Tests

`core.TestNoBlockIsRelayedToAMutedPeer`, which failed before the fix.

## Cost

None was found.
