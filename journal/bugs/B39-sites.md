# B39. Nodes that share one narrow link fell behind together, and stayed there

**Partly open.** A hundred nodes that start together behind a link of 9 Mbit/s need up to two minutes to reach the tip, and with large blocks even a small site may not be live after 100 s. Allow each node 200 kbit/s of the link, beside five copies of the chain.

Kind: behind. Promise: 5: P42.

On real processes, a few of 16 nodes behind a link of 5.5 copies are [still 5 to 10 s behind at times](../checking-every-promise.md#the-last-run), two minutes after an outage.

A hundred nodes that start together behind a link of 9 Mbit/s need up to two minutes to reach the tip, and a small site falls behind now and then. Allow each node 200 kbit/s of the link, beside five copies of the chain.
With large blocks, even a small site [may not be live 100 s after a cold start](#attempts-at-96fdad9a).
[The budget for upkeep](../upkeep.md) has the latest figures. The rest of this page is from before [the modes were deleted](../one-relay.md).

At `28fb20fa`, `crowded-site` refused for over half of its last minute in [4 of 9 simulated draws](../bounds-on-open-stalls.md). A later build did in [11 of 12](../trial-of-the-checks.md), which looked like a regression.
On fresh draws, takes 10 to 16, `28fb20fa` did in three of seven and `1757ca8f` in two. So there is no sign that it has got worse: each is late in about half of all draws.

With [B4070](B4070-a-site-fetches-every-block-many-times.md)'s fix, it was in time in four of takes 0 to 7 at `d189e28a`, which is no gain. In the others it was never live, and at most 39 s behind.

The later fixes of [B200](B200-thin-bootstraps.md) and B997 seem to help. With both, the last node of `crowded-site` was live after 67 and 97 s in two simulated draws. With neither, 43 nodes never were, in two draws; in a third, on a slightly earlier build, it took 74 s.

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

In `scenarios/thin/large-site.yaml` 50 nodes share a link with room for 5.9 copies of the chain, and all were up to 36 s behind. In `small-site.yaml` 6 of 7 were. World 20081, with 103 such nodes, stayed a minute behind for good.
With the sequencer inside a site, in world 610008 and `sequencer-site.yaml`, the whole network did.

## Cause

**On the way in,** every node took a copy through the link. The transport leaves each flow a few packets in a round trip, so one node that had not yet joined the sharing took 3 Mbit/s of 8.8, and at 60% loss new ones kept arriving for a minute.
A node that did not yet know the chain's rate claimed the greatest fitness, so each of those ousted the leader. The leader fetched its backlog from three far peers, in random order, and gained nothing before its followers gave up.

**On the way out,** no node saw the link. Near peers vouched for the uplink, so the sequencer granted six copies where five fitted, and its neighbours served far peers too. Without such peers its estimate sank to 0.3 Mbit/s.
Once the network was behind, all of them sent copies of the same blocks. The queue made the site seem so far away that the rest of the network took itself for one site, and waited for a leader.

## Fix

- The nodes of a site turn [lean](B38-thin-uplinks.md), and elect a leader by passing on the best `Lead` (`fetch/leader.go`). Its fitness is what it has delivered, and no more than its near peers can use. It fetches a backlog as any node would, oldest first.
- A node that is behind, and loses much from far peers but not from a near one, leaves the relay and asks only its own side (`fetch/backoff.go`). One that has just started joins a site that already shares.
- A follower believes that the link is full only while it sees losses itself. It then waits four times as long before it gives up, for [up to 100 s](B292-false-leader-and-feigned-losses.md). Otherwise it loses its patience and fetches for the site, whatever a leader says.
- Large blocks go through a site by the relay. The leader and a deputy import, the others subscribe only to near peers, and none grants stripes to far ones. A node with few near peers goes on looking for more.
- A queue that far peers report and near ones do not is a shared link (`datagram/shared.go`). It is kept out of the uplink's estimate. Through it a node grants only the stripes that it is a root of, and answers those who see the queue in turn, the publisher first (`core/export.go`).
- The older rule (`fetch/site.go`) still serves in a long catch-up, and takes only near peers for mates.

Tried, and dropped: letting followers import whenever they were short, or saw no loss just then; the relay within a site without a deputy; a limit on answers in flight in place of the link's queue;
taking a long round trip for a queue, which misled a quarter of a thin network; fewer roots, no pulls from the publisher, and history that does not yield, none of which helped a network that was far behind.
Followers keep their far connections: in 20081 they have only about eight each, and most of the upkeep is handshakes that others begin.

## Attempts at `96fdad9a`

All of this is simulated. `small-site` passes on seeds 1 to 6, within 2.8 s. **World 20159 does worse than was known:** in two takes of six, five or six nodes of its site were never live in its 101 s. Those takes would miss the test's bound of 90 s.

In a trace of take 1, none of them ever paid a toll for a block. `farCongestion` goes by the lower quartile of the far peers. A node that has left the relay hears only small messages from most of those, which show no queue and no loss.
So `site.queue` stayed at zero, and each node fetched its own copy of the backlog, mostly at 20 to 100 KB/s.

| Takes 0 to 5 | Nodes that fail | Last node first live, s |
|---|---|---|
| As it is | 3, 6, 1, 6, 2, 0 | 52, never, 48, never, 53, 34 |
| A node that is late, or has left the relay, goes by the 60th percentile | 0, 4, 0, 0, 2, 0 | 14, 70, 13, 30, 18, 24 |

**That rule is the best lead, but is not in the product.** Two in five of a late node's far peers could then feign a shared link, where it now takes three in four. Thin networks would probably see false sites more often too, which was not measured.
Left to try: keep the quartile, but count only the peers that are sending chunks or answers. Visiting the bootstraps every 5 s while alone changed nothing in takes 0 and 1.

**World 8400094,** whose site never went live, is partly [B4070](B4070-a-site-fetches-every-block-many-times.md). With that fix, its last node arrived after 92 s in one draw of three. In another one node was still not live after 103 s, and in the third none was.
In a trace, 50 to 118 requests were still open across the link. Several nodes rank first or second at a time, and those withdraw nothing. Each keeps up to five answers open, at 1 to 9 KB/s.
Left to try: they too keep only one, and begin it again once the link has cleared. A toll on at most 64 KB of a block had not cured it, and nor had one request across the link at a time.

**`net/world-7712002`** was drawn by a model, as a tester, at `695a081f`. Of its 326 simulated nodes 66 ended not live, and five were stuck for good. A quarter of them share a link of 17 times the chain's rate, and its blocks come in runs of 625 KB.
Its site [did not see its link](B5831-large-blocks-hide-a-shared-link.md). [The journal](../sites-that-arrive.md) has that trace, the one of `crowded-site`, and the latest figures.

## Tests

In `lab/steady`, `TestNodesReachTheTipAndStayThereInASite`, `TestNodesReachTheTipAndStayThereInACrowdedSite`, `TestNodesReachTheTipAndStayThereWithTheSequencerInASite` and `TestNodesOfWorld20159ReachTheTipAndStayThere` have the cases.
`shared_test.go` in `datagram` has the verdict, and the relay's `uplink_test.go` and `toll_test.go` the grants and the tolls. The tests of leaders were deleted with the modes.

Simulated, with the worst lag in the last minute. The limit is 6 s.

| Scenario | Before the last five fixes | Seed 1 | Other seeds |
|---|---|---|---|
| `large-site` | 2.1 s | 2.1 | |
| `crowded-site` | 11.3 s, and 101 nodes failed | 3.5 to 3.6 in three builds, 9.6 in the last | 3.5 and 4.3, a little earlier in the work |
| `sequencer-site` | 112 s, and growing | 3.1 | seven passed at some stage of the work; seed 3 is below |
| `small-site` | 5.1 s | 2.3 | 2.5, 3.1, 6.3, 6.5, 7.5 |
| World 20081, run for 190 s | 75 s behind after 100 s, and growing | 3.9 | |
| World 610008 on 180 nodes | 56 s behind after 70 s, and growing | 0.6 at the median node | |

World 20081 still fails as it is drawn, since its judged minute begins 40 s after a cold start and the site is at the tip after 90 to 100. In 610008 two nodes outside the site still fail, by 11 and 25 s.
Neither has UDP, and blocks are large: see [B40](B40-runs-of-large-blocks.md) and [B41](B41-no-udp.md).

In that last run of `crowded-site` the leader was late for a moment, and three nodes failed, so it is marked as a test that may fail.
In `small-site` a large block now mostly reaches the whole site in 3 s, where it took 4.5. But half of the seeds still fail, each by one node with one or two near peers, so it is marked as a test that may fail. So is world 20159, which passed in one of its last two runs.

On seed 3 of `sequencer-site` the neighbours see the link only after 10 s, when the network is already behind. It was back within 50 s in all three takes of the final rules. With small variations of them it was often still 30 to 60 s behind after 90 s, so that is not assured.

The outside check's `site` passes on 24 real nodes, in one run before the last five fixes and one after, though the second was short of processor time. The link stays nine tenths full. It had failed at `f5456c1`, when nodes stopped sharing after two minutes; that did not recur, and its cause is not known.

With these fixes, a node of `few-listeners` that had left the relay among lean peers was 5.9 s behind and refused. Such a node now turns lean at once (`isStranded` in `fetch/lean.go`), and three seeds pass at 1.5 to 3.1 s.

### A node that reaches no bootstrap

In world 780006, 38 nodes start together behind a link of 11 Mbit/s, and all three bootstraps are beyond it. One stayed at block 0 for all 100 s. This was traced in simulation at `13df39dc`, and is not fixed.

That node never had a peer or an address. Six of its nine visits timed out, and the other three connected but brought no answer. A node that is alone visits only about every 15 s, to spare the bootstraps ([B200](B200-thin-bootstraps.md)), and cannot find its neighbours without one.
Five more of the site had their first address after 45 to 89 s. Dials to bootstraps failed at 36 of the site's nodes, and at none of the other 299. With a link ten times as wide the world passed.

In a run of 202 s, whose chances fell otherwise, the last node reached the tip 136 s after its start, and all stayed there for the last minute. Pinning the nodes of a site to each other should avoid it, but was not tried.

## Cost

A node that has found a full shared link grants far peers no stripes [for a while](B5203-brief-congestion-costs-ten-minutes.md). In thin networks about one node in twenty believes that wrongly, with no harm seen. None does in `tip-4000` or `tip-home`, on 300 and 150 nodes.
At a cold start more regions take themselves for sites for a while. In world 770097 that held one node to 1.5 Mbit/s for 25 s, and it was 36 s behind; no small test shows that. [The threat model](../attack-catalogue.md#what-is-not-defended) says what liars gain by these rules. No message or format has changed.

## Review

Someone who did not write the first fix read it, and aimed tests at false leaders. One could keep the last blocks of a stopped chain from a node ([B177](B177-lean-and-held.md), fixed).
By reading, and not fixed: a near liar can name every node a deputy, which fills the link until they back off.

Someone who did not write the later fixes read them, and simulated liars that report a queue or feign losses. The fixes had given those two ways to break promise 5:
[B290](B290-feigned-shared-link.md), now fixed, and [B292](B292-false-leader-and-feigned-losses.md), now bounded. The same attack found the older [B291](B291-feigned-queue.md).
`backoff.go` and `isStranded` were only read. Two rules each for fitness, for the leader's catching up and for mates now have a test that fails without them. That a node which does not know the chain's rate has no fitness still has none.

A shared link was found wrongly by 1 to 4 nodes of `uplinks-40` and 3 to 6 of `uplinks`. In six takes of the first the worst lag was 3.9 to 4.9 s, against 3.8 to 4.1 with the rule taken out, and the mean was the same. Two takes of the second showed no difference.

The marks in `lab/steady` were checked on seed 1, in several takes before and after these fixes. No limit or workload had been changed.
The cases that must pass did so in every take, with these worst lags against the limit of 6 s: `uplinks-40` 3.8 to 4.9, `uplinks` 3.6 to 4.7, `sequencer-site` 2.2 to 3.7, `few-listeners` 1.2 to 3.2, `no-udp` 1.1 to 2.2, `quick` 1.8 to 2.1 and `large-site` 1.5 to 1.9.
Those that must fail did: `bursts` by 27 to 38 nodes, `watching-leeches` by 39, and world 9186 by 8 to 28.
World 20159 passed in one take of three, with worst lags of 5.7 to 10.2 s, so its new mark is true. Of the others that may fail, only `crowded-site`, `small-site` and `narrowing` were run, and they passed.
