# Why the relay failed on random worlds

**Decision.** Nodes of one site share what they import, a root offers what it is dealt, repair starts sooner, and a thin uplink keeps room for its own upkeep.
Tuning the existing constants was tried first, and gave almost nothing.

All figures are simulated. The worlds named here are among seeds 5000 to 5199, which were therefore used for tuning. The results (`d759740e:results/worlds.md`) are from other seeds.

## The problem

Of 140 worlds, 43 had failed, and no failure had been traced. We printed a timeline of each of about twenty: lag, subscriptions, estimates against true rates, pulls, and copies that crossed a bottleneck.

| Seen | The wrong assumption | Now |
|---|---|---|
| In world 5000, 13 nodes behind 19.5 Mbit/s took 13 copies across it | That a node gains by choosing what is earliest. Each copy from outside is earlier than a neighbour's, and delays all the others | A stripe from afar pays 0.7 of the time that the stream queues for the downlink. p99 fell from about 2,000 to between 300 and 550 ms. With a toll of 1, between 2 and 6 copies crossed |
| In world 5146, roots were dealt eight stripes each and subscribed to one. The other trees never grew, and every node pulled every segment | That a root will subscribe to a good offer. After a hard start it distrusts the publisher | A node offers a stripe for the time at which the publisher pushes it, subscribed or not |
| Trees took a minute to recover from a bad start | That a new route's forecast is as good as 3 s of measurement, and that no route is more than 300 ms earlier than the whole segment | The forecast counts for a third as much, and the bound comes from routes that were measured. An idle parent is forgiven in 10 s, not 30 |
| The tail was mostly the wait for one late stripe | That a pull is as dear as a TCP retransmission, and needs three deviations of margin | One deviation |
| In world 5199 a publisher on 8.7 Mbit/s believed in 13 to 25 for the whole run | That a run which has not been reported has crossed the link. One that is dropped whole is not reported at all | While overflows go on, losses that are learnt of late lower the estimate |
| In world 5179 nobody got block 1 | That history can always wait for the tip. The publisher's tip never drained, and what history it sent was shared among 120 peers, so that none had a whole block | History may take a fifth of such an uplink, though never from the roots, and goes a whole message at a time. **That did not save the world** |
| In world 5067 nodes on 1 Mbit/s tried to send 1.3 to 1.9 | That upkeep is free | 1.5 KB a second for each peer is not granted |
| In world 5000 half of all bytes were the transport's own | That 4 s without a block may be an eclipse. That chain pauses for 9 s between clumps, and every node searched for peers each time | Two such pauses are a habit. Copies fell from 2.6 to 1.8 |

Worlds with most nodes behind NAT had run out of grants. Taking away the bound on a parent's queue cut their p99 by a third to three quarters, but [hole punching](hole-punching.md) and
[the tiers that are always granted](relay-attacks.md) then did the same, so the bound stays.

### What keeps the toll for imports from eating itself

A large toll on distance had been tried before, and had not helped. Three things were missing.

- It must grow with the queue. A toll in round trips is milliseconds, against a noise of seconds.
- A stripe that a neighbour only rebuilds, or has later than this node, pays in full. Otherwise every node stops importing, or three nodes feed each other in a ring.
- Behind a queue a chunk comes at the later of two times, not at their sum. The planner had added the queue to a neighbour's offer, which already held it.

## Constants hardly matter

We ran 36 worlds of the lighter kind under 52 settings, each once. A cell is the geometric mean of p99 over that world's median, with each world held between 0.6 and 1.5, so that a collapse does not decide it.
The unchanged relay gave 1.01, and one with a constant moved by 1% gave 1.02. So about 0.03 is noise.

| Change | p99 |
|---|---|
| Repair after one deviation, not three | **0.89** |
| Both rates of every link from an oracle | **0.91** |
| Only the uplink's, or only the downlink's | 0.98, 1.00 |
| A first guess of 200 Mbit/s for the downlink; a least share of a tenth | 0.96, 0.96 |
| A larger least gain on thin links; forgiveness in 6 s | 0.96, 0.97 |
| 41 others: tolls, means, trials, offers, roots, parity, allowances | 0.98 to 1.06 |

So perfect estimates are worth a tenth, and neither is worth anything without the other.

## Each new rule, switched off

The same measure, on a later build that had all of them. Unchanged, it gave 0.98 and 1.00.

| Switched off | p99 | |
|---|---|---|
| All together, with the margin of three deviations | 1.13 | |
| The margin alone (two deviations) | 1.05 | |
| Measuring new routes sooner | 1.02 | |
| Offering dealt stripes | 1.01 | The median lag rose by 4% |
| Late losses | 1.01 | World 5199 went from about 1,200 to 3,019 ms |
| The toll for imports | 1.00 | 1.05 on a set with four more bottlenecks. World 5000 goes from about 2 to 9 times its limit |
| The old toll for distance | 1.01 | Removed. With both tolls `sybil-30` on 300 nodes gave 362 to 528 ms, and without it 341 to 351 |

Only the margin is outside the noise by itself. The others each mend a few worlds, and leave the rest alone.

## What failed

None of these is in the history, since none ever ran outside an experiment.

- **Finding a saturated uplink by its acknowledgements.** It counts only our own datagrams. A publisher that was busy with handshakes fell to the least rate, and stayed there.
- **Overcommitting the downlink** up to four times, while parents were held and no queue showed: 0.99 without it.
- **A budget for offers, and offers only to peers that could use them:** 1.00 without. On uplinks of 1 Mbit/s the budget saved a tenth of the copies and raised the median.
- **Not blaming a parent for a stripe that it only rebuilds:** 1.01 without.
- **Letting history pass the roots.** World 5146 then collapsed: everyone fetched from a publisher on 2.2 Mbit/s, and so nobody got the new blocks either.
- **Remembering a downlink's queue until its losses show.** In world 5079 a node on 14 Mbit/s believed in 50, so we blamed that. An oracle changed nothing. The cause is cross traffic that leaves it 0.12 Mbit/s *up*:
  its reports are lost, and parents stop pushing to a child that seems to have stalled. That is not mended.
- **Keeping the nodes of world 5179 in the relay.** There the whole network falls behind a chain of 20 Mbit/s in its first seconds, nine nodes in ten leave to fetch, and fetching brings a third of the chain's rate.
  We made nodes return whenever fetching was losing ground, and took away the rules for thin links and for jammed sites. Nothing changed. A node on 110 Mbit/s believed in 13 to 39, probably because all its parents' uplinks were full,
  and a node that believes that leaves again at once. The publisher also sends each missed block to many peers, since only archives refer later askers to earlier ones. Neither is mended.
- **Never leaving while under a quarter of a node's peers are at the tip.** That is the most promising lead. In world 5179 the median node came within 10 blocks after 50 s, but the slowest stayed 290 behind.
  `thin-all` on seed 31 settled with a third of the nodes following and the median 7 blocks behind. Peers that lie about being behind could also hold a thin node in the relay, so it was not kept.

## What fresh worlds showed

On 199 fresh worlds a third were close to par and a third failed, as before. We had tuned on worlds that are cheap to simulate, and most of those had already been near their limit.

The worst failures are starts. Every node dials a publisher or a bootstrap node on 1 to 5 Mbit/s at once, and a handshake costs it 10 KB. In world 9128 the publisher greeted up to 40 peers a second, and its roots' chunks waited 16 s.
We tried, in the simulator only, answering no handshake while the roots' chunks have waited a second. World 9130 then reached the tip, and in 9128 that wait fell to under a second, though nodes still lacked the first block after 50 s.
9097, 9123 and 9159 went on falling behind. So a listener should limit handshakes by its uplink, and a thin one should keep far fewer than 124 peers. [The second was built later, and handshakes were made cheaper](upkeep.md).

## Wrong guesses

- **That there was one cause.** There were eight, and most worlds that fail have two.
- **That the worlds measure the steady state.** The chain runs from the first moment, with 30 s of warm-up, so they mostly measure how quickly a network recovers from a bad start.
- **That history which may take a fifth will.** Its window sees the tip's queue, and in a test it took a twentieth.
