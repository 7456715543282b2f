# B1323. In about one random network in five, some nodes are late or do not go live

**Open.** In about one simulated random network in seven, some nodes are seconds late or slow to go live. In one in fifty, some never go live: those without UDP on a heavy chain, or those behind one shared link.

Kind: behind. Promise: 5: P41, P42.

No wrong answer or loss has been seen in them, and the causes are only partly fixed.

## How it showed

`K44`, and the worlds `5518206` and `5518215`. Found by a tester (a model) with `tessel-lab worlds`, so all of this is simulated. At `3a3940b7`, 14 of the 60 worlds from seed 5518200 failed, eleven of them with late nodes.
In these two a node never went live. All are feasible, so that breaks P42.

## Cause

Both were printed and run again at `0836aefc`, where unrelated changes had drawn their chances anew:

| World | Nodes | Late | Over 30 s to go live | Slowest to the tip |
|---|---|---|---|---|
| 5518206 | 367 | 0 | 1 | 44 s. Node 27, which had been stuck, is live |
| 5518215 | 310 | 17 | 162 | never |
| 5518206, cut to an eighth | 46 | 0 | 0 | 12 s |
| 5518215, cut to an eighth | 39 | 3 | 3 | 40 s |
| the same, seeds 1 and 2 (not checked to be feasible) | 39 | 18 and 0 | 11 and 1 | 56 and 34 s |

So the stuck node of 5518206 is a matter of chance. Nothing was done for it, and it can be replayed only at `3a3940b7`.

In 5518215 half of the network starts slowly. Of its nodes, 264 have 2 Mbit/s up and 8 down. The chain takes 3.3 on average, and 10.6 in its runs of large blocks, so twenty wide nodes must supply much of it.
That resembles [B38](B38-thin-uplinks.md) and [B40](B40-runs-of-large-blocks.md) together.

### Later traces

**Node 27 of 5518206,** at `3a3940b7`, has no UDP, and its peers are about 200 ms away over paths that lose 1.9%. Each stream then carries about 60 KB/s of a chain of 800. The relay, which spreads its stripes over many peers, nearly kept pace.
But the transport took the streams' stalls for a full downlink, and its estimate fell to 0.4 MB/s of the real 15. The node left the relay, and fetched from only two to five of its 30 peers, at under half of the chain's rate.
The fetcher now uses more paths while it loses ground. The estimate has not been changed for this, and the draw cannot be replayed on today's code.

**The thin nodes of 5518215,** traced at a third of its size, start into a run of large blocks that exceeds their downlinks. Their first blocks come by fetching, at 20 to 50 KB/s each beside the relay's stream, and take up to 20 s.
Later they fetch whole copies of blocks that lack only a few chunks, and keep as little as 40% of what they fetch. They also take their own full downlink for a shared link.

**World 780006** passed as a whole at `941b9c16`, but for its limits on speed. Its cause is in [B39](B39-sites.md).

**A hundred fresh worlds,** from seed 6100000 and each cut to 50 nodes, were run after the fixes of B1324, B200 and B997. In nine, some node failed `lab/steady` or took over 30 s to start.
In 6100002 and 6100063 one node never went live, and in 6100031 and 6100081 one fell behind for good. All four have no UDP.
The first has a downlink of 1.5 times the chain's rate, whose estimate stayed at its first guess, nearly five times too high. So it never left the relay, and filled its link with chunks and fetched copies of the same blocks.
`steady.TestNodesWithoutUDPGoLiveOnDownlinksThatTheChainNearlyFills` shows that.

### A hundred worlds at full size

`tessel-lab worlds --seed 8400000 --count 100` was run at `96fdad9a`. Two, 8400027 and 8400058, were cut off after 40 minutes. **Of the other 98, 18 failed.**

| How | Worlds, less 8400000 |
|---|---|
| Nodes never went live | 70 (15 of 264) and 94 (38 of 315) |
| Over ten nodes were late or slow to start | 17, 22, 64, 69 and 82 |
| One to ten were | 0, 14, 18, 39, 65, 75 and 91 |
| Only the p99 was too high | 16, 38, 55 and 71 |

Worlds of 50 nodes had made the bug look rarer than it is. None had a ban, a wrong answer or a needless refusal. In 94 the checker also found five nodes stuck at block 0, which breaks promise 5.

- **94** is a site behind one link: see [B4070](B4070-a-site-fetches-every-block-many-times.md). In 17 the worst nodes were also of one site, and up to 7 s late.
- **In 70** none of the 17 nodes that were behind at the end had UDP. The chain takes 22 Mbit/s, and paths lose 1.6%. The worst node had about 25 peers, and its answers came at about a third of the chain's rate.
  It stayed in the relay while up to 76 s behind, and made only 11 dials in a minute, though more paths are what it needs. That is [B4071](B4071-too-few-streams-for-a-heavy-chain.md).
- In 0, 14 and 39 the worst node was 3.6 to 4.1 s late, and refused nothing. The others were not traced.

**World 6610300** is [B4072](B4072-small-blocks-had-no-spare.md).

**World 6610355** had no stall in one draw at `6660023f`, but narrowly: one start took 29.9 s, and one node was 2.7 s late. That node, on 8 Mbit/s down and 1 up, often took all 35 stripes from two or three parents, and was late as it replaced them.

[Later worlds](../measuring-again.md#worlds), at `519090a1`, failed about as often. In 7340031 one node never went live.

## Fix

These were tried on 5518215 with 40 nodes and seed 1, and dropped. With none of them 4 nodes failed, and the worst was 9.2 s behind.

| Tried | Nodes that fail | Worst lag, s |
|---|---|---|
| The last few chunks of a late segment are pulled whatever the budget | 17 | 8.6 |
| The same, even on a full downlink | 14 | 11.3 |
| The same, only if the downlink has room | 7 | 11.4 |
| No block is fetched as well for 2 s after the downlink was full | 12 | 10.4 |
| No node ever believes in a shared link | 4 | 27.3 |

[A later attempt](../five-stalls-and-a-crowded-site.md) traced more of the cause, and has a fix that is not yet safe.

## Tests

`steady.TestNodesOfARandomWorldWithThinUplinksGoLiveAndKeepUp` runs the small 5518215, and is expected to fail. It shows late nodes and slow starts, but none that never goes live. The whole worlds take nine and eleven minutes of CPU, and are not in CI.

## Cost

None.
