# B28. A retired sequencer key could flood the whole network

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

In the simulator, every honest node passed on what the holder of a retired key signed: rivals of an old block with ever greater weights, or segments whose parent had the height 2⁶⁴ − 1.

## Cause

A header that beat the best was relayed at any height. A segment's height wrapped to 0, which has the first key, while its parent counted as above finality.

## Fix

A header at or below the finalized height is never checked or relayed. Nor is one below the highest certificate, so that nodes which are catching up do not flood each other. A segment whose height wraps counts as forged.
A retired key can still sign rivals at the heights that were its own, until finality has passed them.

## Tests

The first cases pass, simulated: `core.TestARetiredKeyCannotFloodTheWholeNetwork` and `TestTheFirstSequencerKeyCannotFloodTheRelayForEver`. `relay.TestANodeThatIsCatchingUpRelaysNoHeaderBelowItsCertificate` is for the rest.

## Cost

None is expected, and none was measured. [The specification](../../docs/protocol/relay.md) has both rules; no message has changed.

## Review

Someone who did not write the fix read each place where the relay admits something signed. The rule about the highest certificate covered headers only, so nodes that were catching up still passed on a retired key's segments.
One rule now serves both (`relay.TestANodeThatIsCatchingUpRelaysNoSegmentBelowItsCertificate`, simulated).
A second reviewer read that rule at height 0, at the wrap and at the certificate's own height, and found nothing new. That last height stays open to its key until the node has applied the block, or has a higher certificate.
