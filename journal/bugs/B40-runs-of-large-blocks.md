# B40. After a run of large blocks, a thin network never reached the tip again

**Partly open.** While a run of large blocks exceeds the links or nearly fills them, nodes are up to 6 s behind, and a few are 9 s behind and refuse some queries. Size links for the runs, and not for the mean.

Kind: behind. Promise: 5: P42.

The rest of this page is from before [the modes were deleted](../one-relay.md).

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

In `scenarios/thin/bursts.yaml` the links have 2.4 times the chain's mean rate, which runs of large blocks exceed for 7 s in every 22. There 49 of 50 nodes were up to 23 s behind. Worlds 9018 and 610018 are alike.

## Cause

Late nodes left the relay. A whole block then took seconds at each hop, and each node that left took a parent from the others.

## Fix

With large blocks among thin uplinks, a node stays in the relay until it has been late for a minute without a break, unless its own downlink is too thin (`fetch/large.go`).

Tried, and dropped, in single simulated runs:

- Making these nodes [lean](B38-thin-uplinks.md), which left them live for 22% of the time.
- Leaving the relay once a block is 12 s late. In 610018 the worst lag fell from 52 s to 35, but 9018 was live for 4% of the time in place of 60%.
- Two spare stripes in place of three, to save bytes. `bursts` was live for 84% of the time in place of 94%.

[B760](B760-moves-fill-a-full-downlink.md) to [B764](B764-own-links-taken-for-a-site.md) later took away five things that made late nodes later. The figures below are from before those, but for these, which are simulated:
`bursts` is live for 98.5 to 99.8% of the time in four takes, with a worst lag of 6.4 to 11.5 s, and 5 to 28 nodes still fail, since the median node's worst is 5.5 to 6.1 s.
Those takes were before B780 took nodes without UDP out of this rule. In one after it the network was live for 92.8%, and five nodes were up to 16 s behind for much of the time.
In world 770001, 28 of 271 nodes fail, by up to 20.5 s, and in 770018, 33 of 309, by up to 12.5. Worlds 9018 and 610018 were not run again.

[B766](B766-tiers-before-age.md) to [B768](B768-leaving-in-mid-run.md) took away three more. Since then, in one simulated run each, 15 nodes of `bursts` fail, by up to 18 s, and in 770018 and 770001 two and eighteen nodes with UDP, by up to 7.5 and 12.3 s.

What is left, by traces:

- A node keeps a dozen stripes at a near parent that is itself seconds late, probably for the penalty on far parents. `runs-fill-downlinks` fails in two takes of four.
- A node whose downlink has 1.5 times the rate of large blocks fetches about ten at once, and the oldest can take 7 s. That is world 770071, and `too-thin-for-chunks` fails in two takes of three.
- Nodes without UDP are out of the relay: see [B41](B41-no-udp.md).

## What the links allow

The last block of a run cannot come before the whole run has crossed the thinnest downlink, less its mean cross traffic, nor before all uplinks together have sent a copy to each node.

| World | A run | Signed in | Narrowest | Least lag |
|---|---|---|---|---|
| `bursts` | 138 Mbit | 6.6 s | 17 Mbit/s | 1.6 s |
| 9018 | 138 Mbit | 6.6 s | 14.2 Mbit/s | 3.2 s |
| 610018 | 470 Mbit | 9.7 s | 42.7 Mbit/s | 1.4 s |
| 770001 | 169 Mbit | 7.4 s | 16.9 Mbit/s, during cross traffic | 2.6 s |
| 770018 | 104 Mbit | 7.2 s | 12.2 Mbit/s, likewise | 1.3 s |

So the links do not rule out 6 s, and the test stands as it is. The relay's spare stripes, proofs and packets add about a fifth, which makes 3.1, 5.1, 3.6, 4.6 and 3.0 s before any hop or any unevenness among parents.
In `bursts` even the first node has a run's last block after 4.6 to 5 s. A cure needs a way of sending runs with almost no surplus, over evenly loaded uplinks; none has been built.

In 610018, one traced node without UDP took 5 to 13 s for each block that it fetched over its lossy streams, while chunks shared them. Whether such paths can carry one and a half times the chain has not been worked out.

## Attempts at `96fdad9a`

Two rules for a node that only fetches over a tight downlink were tried on seeds 1 to 6 of `too-thin-for-chunks`, simulated. Both were meant to end the oldest block sooner. Neither gained, and both were dropped.

| | Nodes that fail, of 48 | Worst lag, s |
|---|---|---|
| As it is | 0, 1, 2, 0, 1, 0 | 3.8 to 6.8 |
| It asks in order, and never for a scarce block at random | 1, 0, 2, 0, 0, 0 | 4.7 to 8.8 |
| Its budget has room for four peers at most, unless it is losing ground | 1, 0, 4, 1, 0, 0 | 4.3 to 9.8 |

## Tests

In `lab/steady`, `TestNodesReachTheTipAndStayThereInBursts`, `TestNodesReachTheTipAndStayThereOnFullDownlinks` and `TestNodesReachTheTipAndStayThereOnDownlinksTooThinForChunks` may fail, within [bounds](../bounds-on-open-stalls.md). With the first fix, on four seeds of `bursts`, simulated, 28 to 49 nodes failed; they were live for 91 to 96% of the time, and at worst 7.9 to 9.4 s behind.
World 9018 on 60 nodes was live for 60% of the time and up to 38 s behind, and 610018 on 40 nodes for 69% and up to 52 s, in one run each.

The rule also cures a thin network whose publisher was cut off, which `TestPromiseFiveHoldsOnThinLinksForOtherSeedsToo` holds.

## Cost

A backlog of large blocks gets only what the relay leaves, for up to a minute. Peers that claim thin uplinks can bring that about.

## Review

Someone who did not write the fix read it, and found no fault in the rule. `bursts` failed in all of three takes of seed 1, simulated, by 27 to 45 nodes, so its mark is right. In one of them a node was **16 s** behind.
