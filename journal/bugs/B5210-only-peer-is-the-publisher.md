# B5210. A node whose only peer is the publisher keeps falling behind

**Open.** A node that is pinned only to a publisher with three times the chain's rate is again and again up to 11 s behind, and refuses queries. Pin it to another node too.

Kind: behind. Promise: 5: P42.

## How it showed

A model, as a tester, found it on real processes, with no fault and no overload. The node refused for 15 to 24% of the time, while the publisher's five other peers stayed within 1 s. `695a081f` does the same. At five times the rate it does not show.

## Cause

It has not been traced. Perhaps the publisher has no stripes to spare, so the node pulls, stalls and then fetches each block.

## Test

`steady.TestANodeWhoseOnlyPeerIsAPublisherWithRoomStaysAtTheTip`, simulated. Each of its three seeds fails, with 7.7 to 11.8 s at worst.
