# B765. Neighbours of the sequencer on thin uplinks fill the link that they share with it, and never see that

**Partly open.** If the sequencer shares a link with nodes on thin uplinks, a node or two outside are now and then 10 s behind. Give the sequencer a link of its own.

Kind: behind. Promise: 5: P42.

The rest of this page is from before [the modes were deleted](../one-relay.md).

## How it showed

Found by a trace of random world (`d759740e:results/worlds.md`) 770058, in simulation.

The sequencer and twelve nodes share 37.9 Mbit/s, for a chain of 3. Nearly all of the 133 others fell behind in the first half minute, and were 52 s behind at the end.

## Cause

From the fifth second on, 45 to 75 Mbit/s were offered to the link. The publisher saw that, and sent 10 to 20. But nine neighbours with 4 to 6.6 Mbit/s up had the earliest chunks, and sent all that they could across it.
In 37 s five of them never found the shared link, and the others only after 22 to 30 s. A node finds it by a queue that far peers report and near ones do not (`datagram/shared.go`). Where its own thin uplink has a queue, near peers report one too.
Once the others are behind, the neighbours' answers fill the link as well, and the roots' chunks are lost among them.

## Fix

None. Tried, in one to three simulated runs each, without gain: narrower probes ([B763](B763-probes-for-one-chunk.md)); taking the queue to stand when three in four far peers report it; and fewer roots with no pulls across the link.

Not tried: the publisher could tell its near peers. But any near liar could say the same, and in a thin network that would cut nodes off from far children, as in [B290](B290-feigned-shared-link.md).

## Attempts at `96fdad9a`

The bug did not show on seeds 1 to 6 of either scenario, simulated. The worst lags were 1.7 to 4.2 s in `sequencer-site-thin`, and 1.0 to 4.3 s in `stalls/10-site-outbound`.
In the first 40 s of the second, which are not judged, they were 7.5 to 10.3 s. Twelve draws do not rule out a rare failure, so the mark stays.

Tried there, and dropped: a near peer counts as clear if its queue is under half of the far ones', so that a thin uplink does not hide the shared link. That gave 0.9 to 5.5 s, and 7.0 to 10.0 s at the start, which is within the noise.

## Tests

`sequencer-site-thin` in `steady.TestNodesReachTheTipAndStayThereWithTheSequencerInASite` may fail, within [a bound](../bounds-on-open-stalls.md). With the modes, in three simulated takes 53 to 56 of 66 nodes did, by 31 to 44 s.
[B766](B766-tiers-before-age.md) to [B769](B769-lean-for-one-old-block.md) have not changed that: 53 fail, by 37 s. The world itself falls behind as a whole in one take of three, with those fixes and without.

## Cost

None.
