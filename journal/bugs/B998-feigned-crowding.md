# B998. Liars that feign a queue slow the search for an honest peer

**Fixed.** A node that liars surrounded, and that lost its honest peer, could take 45 s to find one where it would usually take under 20. It dialled every few seconds in place of several times a second.

## How it showed

Found in [lying to the relay](../lying-to-the-relay.md), with `scenarios/attacks/feigned-crowding.yaml`. A node behind NAT has twenty liars that withhold, and one honest peer, which is down for 10 s.
Cells are the node's p99 in seconds, which is about its longest time without a block, for seeds 1, 2 and so on. All of this is simulated.

| | No feigned queue | A queue in the liars' reports |
|---|---|---|
| The honest peer comes back | 11; 12; 13; 47; 41; 48; 15; 25 | 14; 55; 31; 33; 46; 47; 31; 35 |
| It does not, but another honest bootstrap can be reached | 5; 7; 5; 16; 42; 4 | 7; 46; 9; 43; 46; 6 |

With 800 ms and a fifth of the packets lost on the liars' paths as well, the first row was 32 to 44 s on six seeds.
Once, among 30 liars and with no honest bootstrap left, the node had found nobody after 174 s. But another seed did that without the lie.

## Cause

`reportedQueue` believes a queue that the dialled peers report, unless some peer that is being sent pieces has none. A node that gets no blocks sends no pieces, and its dialled peers are liars.
`Link.Room` then falls to a fifteenth, and the dials with it. `crowdingPatience` gives back one dial a second only once the tip has been stale for two minutes, and never the usual rate.
The peer set did not shrink by much: 10 to 20 peers on average, against 11 to 21.

## Fix

A reported queue slows dials below one a second only while some peer delivers, since otherwise there are no blocks to make way for. And the bootstraps, which no budget holds back, have their turns from the moment that the tip is stale.
[One search](../one-search.md#a-feigned-queue) has the figures.

Liars that go on delivering old blocks can still slow the feelers for two minutes, but not the visits to the bootstraps.

## Tests

`TestAFeignedQueueDoesNotStopTheSearchForAnHonestPeer` in `lab/steady` failed with 2 dials in 8 s, and passes unchanged. `peerset.TestPeersThatDeliverNothingCannotStopTheSearchByReportingAQueue` has the rule.
`peerset.TestAFullLinkSlowsTheSearchOnlyForAWhileAndTakesNoPeer` demanded the fault. One of its node's peers now delivers, and its limits are the same.
