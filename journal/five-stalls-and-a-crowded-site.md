# Fixes for five stalls, which together broke a crowded site

**Result.** Each fix below helped its own case, but with all of them the 103 nodes of `thin/crowded-site` were never live in its last minute, in two draws of two.
Only the two that act at publishers are in the product: those for B1501 and `K42` ([B1740](bugs/B1740-lies-to-a-publisher.md)). With them alone, no node of that scenario failed, in one draw. [The other five are not](#what-is-not-in-the-product).
Which is to blame has not been found. The last three rows act on a site's nodes, and are the suspects. Runs without the rules for B1270 and B997 timed out. All figures are simulated, and from few draws.

| Bug | Cause, by a trace | Tried | Result |
|---|---|---|---|
| [B1323](bugs/B1323-random-worlds.md), world 6100081 | A few TCP streams carry less than their stripes. They never pause, so the node seldom pulls, and holds 27 to 31 of a segment's 32 chunks | Pull the last chunks of a backlog over the other streams, with a larger budget, and look for more peers | Worst lag from 33 s to under 5 |
| B1323, world 6100002 | A downlink of 1.33 MB/s passes for up to 1.9, so the node stays in the relay, 10 s behind | Without UDP, count two thirds of the estimate | Start from 73 s to 18. A later draw failed by 13 s |
| [B1501](bugs/B1501-thin-publisher-answers-nobody.md) | All peers pull a late segment from the publisher, and three copies of each go before all answers | In a backlog, only one copy goes first, and pulls are ignored | By itself, 44 seeds of 48 pass, against 37 |
| `K42` | Forty inbound liars took all stripes from an honest root. A guilty one had all of its own back 4 s after it reconnected | Dialled peers must bear out the blame, and records are kept by peer id | Both stop, in unit tests |
| [B1270](bugs/B1270-thin-publisher.md) | Queues at far parents' uplinks pass for a shared link, and lateness keeps up the belief | Chunks that come promptly from two far, dialled peers refute it | Three seeds of three pass, at 4.3 s |
| [B997](bugs/B997-liars-within-a-site.md) | Pulls wait for a remembered delay, though the link is idle | An eighth of the wait, once a segment is 2 s late | Worst lag of six seeds from 12.2 s to 4.5 |
| [B38](bugs/B38-thin-uplinks.md), `stalls/06-false-site` | The last nodes take their downlink for a tenth of what it is, since all their parents' uplinks overflow. Others leave the relay to try one supplier | In a thin network that trial waits for 20 s | Six seeds of six pass, with a first form of the rule for B1270 |

Giving answers a fifth of a publisher's full uplink was no cure for B1501: three seeds of six failed.

World 6100031 was no better. Its node's streams deliver about 2.8 MB/s, and runs take 3.6. In 6100063 the node still never went live. By the usual formula for TCP under loss, all its streams carry 1.17 times the chain, which is less than the promise assumes.

With all the fixes, 124 fresh worlds from seed 6200000 were run on 50 nodes each. One node without UDP never went live (6200056), and some were 7 to 22 s late in 6200002, 6200089, 6200105, 6200111 and 6200116.
No root was convicted in any. An honest one was on seed 5 of `stalls/12-tiny-blocks`, which passed.

## What is not in the product

The names are those of the trial, which was built on `3f95cd9a`. Add one rule at a time, and run `steady.TestNodesReachTheTipAndStayThereInACrowdedSite` first, which takes five to ten minutes.
With all of them, its nodes refused 57% of the time, against a bound of 25%.

### Relief for slow streams (B1323, world 6100081)

This is in `internal/relay`. A node *waits for streams* if it has a backlog (`hasBacklog`), all its peers are on TCP, and its neighbours agree on no shared link (`site.agreed`).
A segment *straggles* once it has lacked at most `maxStragglers` chunks for 1 s. `repair.arrived` notes when that began, and when the last useful chunk came.

1. At the end of `repair.review`, if the downlink is not busy and the node waits for streams, it goes through the straggling segments, oldest first. A parent that owes a chunk of any is *behind*.
2. It relieves a segment that was noticed over 1 s after the oldest, or has had no useful chunk for 1 s. The chunks of the others are in the streams already.
3. It wants as many chunks as the segment lacks, less those that it asked for within 1 s and a round trip. It takes them from stripes that it does not hold, subscribe to or await.
4. It asks for one chunk each from peers that follow, are not behind, have `parent.pulled` under `firstPull`, and have not been asked for this segment. They are ranked by round trip plus `distrust`, `queue` and `crowding`.
5. These pulls have a token bucket of their own, which `affords` fills as it does the others.

`Strained` also counts the node as kept behind, so that it looks for peers, while it waits for streams, its oldest segment straggles, and `Link.Crowding` is under `crowdedDelay`.
In `repair.wasted`, the charge for a chunk that came twice is scaled by the link's `Upkeep`, over what that would be with an undoubted uplink of the larger of `SureUp` and `slotCount` times `traffic.rate`. That applies to nodes with UDP too, so it is a fourth suspect.

**Step 1 must pass over segments whose header is unknown.** Without that, one draw of the crowded site pulled a chunk of a saved block, which breaks promise 2. The next draw, with it, did not. That this was the cause is a guess, and it had no test.

The unit test had only TCP peers, and a large block every 300 ms. One peer sent 29 chunks at once, and another the last three at three quarters of their rate. Ten more had every block, but no stripe to spare. Each of the last 30 blocks of 100 had to come within 4 s.

### A smaller estimate without UDP (B1323, world 6100002)

In `internal/sync/follow`, `surveyPeers` notes whether the node has peers and all are on TCP. If so, and the downlink was full within `thinMemory`, `measureDownlink` takes two thirds of `link.Down`.
Such a node then fetches, and relays nothing, on a downlink of under about twice the chain's rate. Fetching no second copy of a block that is nearly whole was tried instead, and gave starts of 18 and 96 s.

### Prompt chunks refute a shared link (B1270)

This is in `relay/site.go`. A *witness* is a peer that the node dialled over UDP, is far (`isFar`, and over `mateRoundTrip` beyond the nearest), and sent a useful chunk within the last tick. Its queue is above zero and under half of `crowdedDelay`, and its loss is under `chanceLoss`.
The link is refuted if there is a witness now, and either there were two within 4 s, or the node is late and `site.queue` is under `crowdedDelay`.
`watchSite` then counts no queue for that tick, and caps the delay that it infers from imports and lag at `fullDelay`. If the node is late, the remembered delay fades with a half-life of at most 2 s.

| `stalls/07-thin-publisher`, seeds 1 to 3 | Nodes that fail | Worst lag, s |
|---|---|---|
| One witness (dropped, since one liar could hide a real link) | 0; 0; 0 | 4.6; 3.9; 4.0 |
| Two at the same moment | 1; 2; 1 | 6.6; 7.1; 6.1 |
| Two within 4 s | 1; 0; 0 | 6.4; 4.3; 4.5 |
| The whole rule, with the next one | 0; 0; 0 | 4.3; 4.3; 4.1 |

Two dialled peers with false timestamps could then hide a real link, which now takes a quarter of the far ones.
The unit test had six near peers, and twelve far ones with queues of 400 ms. Two of those that were prompt and dialled ended the belief; one, or two inbound, did not.

### Earlier pulls across an idle link (B997)

In `relay/toll.go`, `pullToll` divides the site's part of the wait by eight if the oldest late segment was noticed over `stallTimeout` ago, and `site.queue` is under `crowdedDelay`.
On seeds 1 to 6 the honest nodes that failed went from 0, 0, 10, 0, 1 and 0 to none. Requiring also that no far peer had lately lost much undid the gain.

### A later trial in a thin network (B38)

In `follow/backlog.go`, `catchesUp` begins no trial of a sole supplier while `network.isThin` and its `since` is under 20 s. The last node of `stalls/06-false-site` was then live after 23 to 36 s, where the judging begins at 40.
The false estimate of the downlink had no fix. Ignoring losses while no parent is held back by credit changed nothing on three seeds of four.
