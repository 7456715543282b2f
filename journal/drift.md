# When following keeps a node behind

This rule has been [replaced](following.md).

**Decision.** A node leaves the relay if it loses ground while it follows, or as soon as it is behind among peers with thin uplinks (`drift.go`).
Among such peers it also tells of new blocks sooner, keeps twelve at work, and does not count "busy" against one that supplies it.

**That bounds the lag of a thin network, but does not bring it back to the tip. Promise 5 is still broken**, as the table below says.

All figures are simulated, and each is from one run with the world's own seed. The worlds of four digits were used for tuning.
Those from 20000 belong to the final 200, and **were looked at after they had been scored**. World 20031 was then used for tuning too, so no later figure for it is a fresh result.

## The problem

In world 9171 every uplink has 1.4 Mbit/s, the chain takes 0.52, and its chunks about 0.8. After a cold start the uplinks were full of chunks, a third of them surplus, and answers had to wait behind those.
Nodes that were 50 blocks behind went on following, since their downlinks had room. The wrong assumption was that a backlog and the stream compete only for the node's own downlink.

Nodes without UDP did the same in world 9041: they took in 5 Mbit/s while they followed, and completed hardly a block.

| Mean age of the head, two minutes after the start | 9171 | 20031, cut to 80 nodes |
|---|---:|---:|
| Before | falls ever further behind | not measured; 53 nodes are not live, and about 30 half a minute later |
| Leaving when ground is lost | 12.7 s | |
| And at once among thin uplinks | 8.0 s † | |
| And statuses three times as often | 6.5 s | 5.4 s; 25 are not live |
| And twelve peers at work | | 4.7 s; 13 |
| And no strike for "busy" | 6.9 s | 3.7 s; 5 |

† With a change to the forecast that showed no effect and was dropped. In 9171 the clumps alone make this age 1.8 s.
With another placement of 20031 the last two steps gave only 3.6 s against 4.2.

On 300 nodes `tip-4000` gives an equal report for seed 1 before and after, and so do `overload` on 100 nodes and `thin-all` on 150.
It did not at first: in its first seconds one node took its backlog for the chain's rate, and so its peers for thin. The rule now waits for the forecast.

## Where each world stands

Each was run on to between 120 and 220 s, where the usual run has 100.

| World | Not live at the usual end, before and after | Run on | Promise 5 |
|---|---|---|---|
| 9171 | 266, 172 | **Keeps pace about 7 s behind for good**, with a third of the nodes not live at any time | **Broken.** With a gentle start the relay carries this chain |
| 20031 | 216, 34 | **Keeps pace 5 to 6 s behind for good**, with about 35 nodes not live | **Broken** |
| 9018, on 111 nodes | | **15 to 20 s behind for good**, as before | **Broken** |
| 9186 | 28, 14 | 4 are not live after 220 s. Nodes behind NAT with under ten peers fall up to 100 s behind; they come back, and others take their place | **Broken**: they do not stay at the tip |
| 20159 | 3, not run | **Five nodes stay about 50 s behind for good**, probably the site with a bottleneck. This work changes nothing there | **Broken** |
| 20081 | 104, not run | **About 103 nodes are still not live after 120 s**, and up to 85 s behind. As many share a bottleneck of 8.8 Mbit/s | **Broken** |
| 9041 | 3 at `df930d4`, 3 ‡ | **Nodes without UDP fall behind for as long as the cross traffic lasts**, though more slowly | At its edge. Acknowledgements fill 0.3 Mbit/s at about 7 Mbit/s down, which is 1.8 times the chain before any overhead |
| 20180 ‡ | 13, not run | Thin nodes are 10 to 20 s behind by turns; 4 are not live after 160 s | At its edge. The thinnest links have 1.5 times the chain before any overhead |
| 9079 ‡, 7020, 20078 ‡, 20172 ‡, 20181 ‡ | | A few nodes fall up to 20 s behind, and once 39 s, and come back. Most of those that were traced lack UDP | Nobody is behind for good, but they do not stay at the tip. In 9079 runs of large blocks exceed the link, and in 7020 the uplink is jammed |
| 9004, 7068, 20059 ‡, 20093 ‡, 20120 ‡, 20127 ‡ | | All reach the tip, the last after 100 s, and at most slip back for seconds | Slow to recover |

‡ Without the last two steps.

## What failed

None of these was committed, since they were tried after the code had been frozen.

- **Following again when fetching does not gain.** World 9171 went to 30 s. Doing so only within 10 s of the tip, and only if peers at the tip offer the whole stream, gave 12 s; asking for twice that changed nothing.
  The network has two stable states, and we found no way from fetching back to the relay.
- **No pulls while useful chunks are coming.** Alone it holds 9171 at 10 s, so pulls are part of the collapse. Beside leaving it added little.
- **Rationing blocks less** at a full uplink, with two or three free copies or a shorter wait. It was no better in 9171 or 9018, and no rationing at all about doubled the lag.
- **No jam of a site among thin uplinks.** Most of the nodes that stay longest behind in 9186 have taken their peers' overflowing uplinks for a bottleneck. Without that as many were behind, for lack of peers.
- **Fewer reports through tunnels**, one in 100 to 400 ms. On a cut of 9041 the worst node mostly held at 100 to 150 blocks, in place of 240 and rising, but never reached the tip.
