# B5202. Nodes are slow to return to the tip after their publisher was overloaded

**Open.** After the publisher's uplink has been too thin, nodes can need a minute longer to reach the tip than the backlog takes on that link.

Kind: behind. Promise: 5: P42.

## How it showed

Found by a model, as a developer, in the simulator: `scenarios/stalls/publisher-squeezed.yaml`. The uplink carries 0.7 of the chain for a minute. Nodes should be back 50 s after that, and on three seeds took 80 to 100 s.
With `695a081f` they were over 150 s behind two minutes later.

## Cause

1. When the uplink falls at once, the chunks that are queued by the time of the verdict expire in part. That wastes about 15 s of the link.
2. Nodes pass on only whole blocks. With 20 Mbit/s up, a full block needs 15 to 20 s to reach 30 of them, and `spread` fills the gaps in random order.
3. The first blocks that are dealt again compete with that backlog.
4. Where the chunks nearly fit, a return to dealing can fail. In the sweep that cost up to 17 s of lag, with 40 KB blocks at 1.5 times their rate.

## Left to try

Recall the queued chunks of blocks that have not begun to leave, when the overload begins. For large segments, deal 32 stripes in order at the link's pace, so that the trees spread the backlog. That needs nodes to take chunks that are over 8 s old.

## Test

`steady.TestNodesReturnToTheTipAfterTheirPublisherWasSqueezed` bounds it at three minutes, and its second part is expected to fail.
