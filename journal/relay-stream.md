# A relay that carries a stream

**Decision.** The relay carries signed segments, not blocks, and has one mode. Routes are chosen by arrival times that are averaged over bytes. The transport paces every
link, and the fetcher alone decides between subscribing and fetching. This replaces the relay of [relay-design.md](relay-design.md), whose coded stripes and standing subscriptions it keeps.

Figures here are simulated single runs of small networks, taken on a shared machine while the code was changing, as p50 / p99 ms / copies. Compare them only within a table.
A number such as "world 9" is a seed of `tessel-lab worlds`, often scaled down to about 100 nodes. Seeds 1 to 54 were used for tuning, and so do not count in [the results](../results/README.md).

## The problem

The first relay assumed one large block and then a quiet gap, in which it measured and planned. Each case in which that is false had become a mode, and each mode switched off
something that was then needed. Of 79 random worlds it failed 43 ([worlds.md](worlds.md)). On a link that fell to 8 Mbit/s, lag grew without bound.

## The design in a page

1. A block is a run of *segments* of up to 256 KiB, each coded into 64 chunks of which any 32 rebuild it. A chunk carries its segment's signature, so it needs no header.
2. Chunk *i* of every segment is *stripe* *i*. A node subscribes to 35 stripes, each from one parent, who pushes the chunk at once.
3. Every node keeps the mean *age* at which each stripe arrives: its own clock less the time that the sequencer signed into the segment. It offers those ages to its neighbours, with its clock, so that the offsets cancel.
4. A node moves a stripe to the neighbour with the earliest offer, plus a toll for that neighbour's queue. A parent is trusted with more stripes only as it delivers, and is judged against the other parents on the same segments.
5. Each parent may fill only its share of the downlink. The uplink is shared by weighted fair queueing, in which a child that supplies stripes has earned more.
6. An overdue segment is pulled from other neighbours, oldest first, and only while the downlink has room. A node that has rebuilt a segment supplies all its stripes.
7. The publisher deals the first copies of each stripe to peers that it chose, and waits for nobody.
8. Headers go eagerly to six peers. The others see the best weight in each offer.
9. A node that is seconds behind with a full downlink unsubscribes, and fetches the oldest blocks first.

## Where the times come from: a model, or measurement

We first built the relay without any measured time, since that is what needs no quiet gap. Each node added half a round trip and a modelled queue to its parents' offers, as in distance-vector
routing, and corrected them only by how late each parent was *compared with the others*. It is in the history as the second parent of `0a9e2be`.

| | Model | Measured, at first | Measured, as landed |
|---|---|---|---|
| Reference, 150 to 200 nodes, link rates from an oracle | 194 / 335 / 1.24 | | |
| The same, on the real transport | 253 / 350 / 1.27 | 203 / 341 / 1.26 | 184 / 335 / 1.20 |
| World 9: a publisher on 5 Mbit/s, 21 KB blocks | 1,638 / 1,705 / 2.8 | 196 / 237 / 2.3 | |
| World 24: on 7 Mbit/s, 40 KB in clumps | 230 / 521 / 1.6 | 139 / 170 / 1.7 | |

The model worked on its first run, and then counted to infinity. With a relative baseline, most parents are always a little late. That lateness goes into the next offer, and the child
learns it a second time. Around a loop the sum has nothing to stop it: offers reached their ceiling of 4 s on a network whose blocks took 200 ms, and repair then waited for them.
A measured age cannot do that, because no chunk arrives before it was sent.

What made measurement work without quiet gaps is the weight. A mean over *bytes*, fading in 3 s, is dominated by large segments, follows small ones when there are no others, and is
taken over the same segments at every node. So two nodes' means can be compared whatever the sizes and the pace. A backlog once filled that mean for 20 s, so it now remembers no more than a burst and 3 s of the usual rate.

## One geometry, or fewer chunks for small segments

The model's relay also let a small segment need as few as one chunk, and ranked the subscriptions so that only the earliest carried it. That saves 11 KB a segment. But the unused routes were
then never measured, a publisher on a thin link could not tell which of its 40 roots mattered, and a sudden large block met trees that had no root. We changed both things at once, so
the table above does not separate them. With one geometry every segment tests every route, and the ranks, their sorting and a field of the protocol went away.

The price is real. A chain of 1 KB blocks costs 10 to 20 copies, and a link with room for such a chain may have none for its coding. A seeded test found that: a node on 1 Mbit/s subscribed, fell behind, caught up
by fetching, and subscribed again. It now stays unsubscribed while the coded stream does not fit.

## Spare stripes

| Spares | Reference | 1% loss | Streamed | History blocks | World 30 | World 14 |
|---|---|---|---|---|---|---|
| 2 | 180 / 329 / 1.17 | 220 / 338 / 1.18 | 87 / 162 / 1.26 | 79 / 194 / 1.44 | 377 / 537 / 1.20 | 153 / 303 / 1.43 |
| **3** | 184 / 335 / 1.20 | 203 / 346 / 1.21 | 86 / 166 / 1.29 | 78 / 195 / 1.48 | 354 / 479 / 1.23 | 148 / 293 / 1.46 |
| 4 | 184 / 336 / 1.24 | 196 / 341 / 1.25 | 85 / 162 / 1.33 | 76 / 188 / 1.51 | 356 / 495 / 1.28 | 141 / 288 / 1.50 |

Two would meet the limit on copies for history blocks, but leaves no spare when two strangers are on trial.

## What else fell over, and which assumption was wrong

| Seen | The wrong assumption | Now |
|---|---|---|
| With all links at 10 Mbit/s, a third of the bytes were handshakes, and some nodes never went live | That looking for peers is free. Late blocks made every node search, which made blocks later | Dials take at most 8% of the measured link, and a node whose downlink is full does not search. p99 went from never to 1,674 ms |
| A thin publisher's chunks waited 60 to 150 ms | That announcing a header to 100 peers is free | It announces to as many as take 2 ms. World 12 went from 217 to 131 ms, and world 27 from 203 to 109 |
| A reorg of 20 blocks took over 10 s on 50 Mbit/s | That a move loses nothing. In a backlog the new parent has passed segments that the old one has yet to send | A graft names the oldest segment that it lacks, and the parent fills the gap. With the cancelling of queued chunks, 6.3 s |
| A gigabit publisher among 1.7 Mbit/s uplinks gave a p99 of 17 s | That the publisher's upload should be counted in copies | Others may subscribe to it, up to 7 copies or 2 MB/s. In 100 nodes of world 2, 1.7 s, which was with a bound of 7 MiB a burst; it is still far from par |
| Nodes unsubscribed for 30 s or more after a hard start | That falling behind twice means a thin downlink. It was the uplinks | They come back as soon as the stream fits |
| Leeches filled every uplink, and honest nodes took that for their own downlinks | That children respond to a price | A parent grants no more than makes its queue twice that of its own parents, plus 120 ms |
| When sleepers turned, no node could rebuild the block for 7 s | That one allowance of pulls for each segment is fair. The traitors drained it first | Peers that have earned credit keep their own. |

## Each rule, switched off

[A later page](relay-rules.md) has all the rules, and measures the noise.

At `21375b1`, one run each: the reference network on 120 nodes, and three worlds on 100. World 14 has a publisher on 16 Mbit/s and mixed sizes, world 30 has blocks of 800 KB on 59 Mbit/s, and world 26 has tiny
blocks and uplinks that fall to 1 Mbit/s. Cells are p99 / copies. Runs differ by about 5% from any change, so read only more than that.

| Switched off | Reference | World 14 | World 30 | World 26 |
|---|---|---|---|---|
| Nothing | 333 / 1.20 | 296 / 1.47 | 483 / 1.24 | 209 / 10.9 |
| The toll for a parent's queue | 330 / 1.21 | 336 / 1.47 | 606 / 1.23 | 219 / 10.9 |
| The least gain for a move | 356 / 1.28 | 499 / 1.66 | 586 / 1.34 | 215 / 11.4 |
| Offers between heartbeats | 332 / 1.20 | 298 / 1.47 | 575 / 1.25 | 202 / 10.8 |
| Headers by gossip (so, flooded) | 332 / 1.22 | 296 / 1.77 | 491 / 1.26 | 214 / 16.2 |
| The deviation in repair's margin | 333 / 1.21 | 296 / 1.47 | 489 / 1.30 | 195 / 11.2 |
| The bound on the queue that is granted | 331 / 1.21 | 313 / 1.47 | 520 / 1.24 | 209 / 10.9 |
| The toll for distance (it is for shared bottlenecks) | 334 / 1.20 | 285 / 1.46 | 501 / 1.26 | 205 / 11.0 |
| The publisher's limit on announcements (it is for thinner ones) | 333 / 1.20 | 296 / 1.47 | 499 / 1.24 | 202 / 10.9 |
| Moving roots (it is for links that change) | 333 / 1.20 | 289 / 1.46 | 488 / 1.24 | 204 / 10.9 |
| More than one move in a plan (it is for broken routes) | 329 / 1.21 | 303 / 1.46 | 491 / 1.24 | 210 / 11.0 |
| The toll for many stripes from one parent | 335 / 1.20 | 302 / 1.47 | 481 / 1.23 | 192 / 11.0 |
| The least weight of a missing chunk | 333 / 1.20 | 312 / 1.47 | 487 / 1.24 | 209 / 10.9 |
| The limit on shared lateness | 334 / 1.20 | 278 / 1.46 | 490 / 1.24 | 190 / 10.9 |
| Slow forgiveness | 337 / 1.20 | 298 / 1.47 | 501 / 1.24 | 208 / 10.9 |
| The toll for revoking | 333 / 1.21 | 287 / 1.46 | 489 / 1.24 | 209 / 10.9 |
| Pulling from proven peers first | 332 / 1.20 | 297 / 1.47 | 484 / 1.24 | 209 / 11.1 |
| The expected wait in a parent's queue | 333 / 1.20 | 290 / 1.46 | 505 / 1.24 | 196 / 10.9 |
| Loyalty to stripes that have children | 332 / 1.20 | 291 / 1.46 | 482 / 1.24 | 202 / 11.2 |
| The roots' distance | 332 / 1.20 | 300 / 1.47 | 477 / 1.23 | 213 / 10.9 |
| Early samples count double | 336 / 1.21 | 285 / 1.46 | 490 / 1.24 | 205 / 10.6 |

The rules against attack change nothing in peace, as they should. Each has a test that fails without it (`lab/defences`), and [the attacks](relay-attacks.md) price them.

Four rules showed no gain. Switched off together, on six other networks including 700 nodes, they gave 341 against 348 ms on the reference, 170 against 161 streamed, 766 against 764 under cross traffic, and
441, 144 and 262 against 469, 156 and 206 in worlds 3, 9 and 23. Early samples count double for the first seconds after a start, which these runs leave out.

We then took out the other three, and put them back. Five networks did not change, but world 23, whose sequencer has a thin uplink, went from 198 to 375 ms. Without only the loyalty and the roots' distance it gave 251, 270 and
318 ms on 90, 100 and 110 nodes, against 222, 198 and 282. That world is noisy, and one world is thin evidence, so the three rules are still suspects.

## Outbound peers are not always a fair sample

On 100 nodes, seed 1, `sybil-30` went from 0.4 to 2.5 s after forty calm seconds, for every node at once. The sequencer had only 10 outbound peers, and 8 were hostile: nearly every honest node had dialled it first, so
Sybils were what was left to dial. They were dealt most of the roots, and fewer than 32 stripes came out. At first we let a publisher with under 20 outbound peers keep two copies of each stripe for those, and deal the rest to any peer.
Three seeds gave 398 to 481 ms. Dealing all roots to any peer gave 328 to 357 ms, but lets a crowd that dials the publisher take them.

That fitted the scenario and not the cause. On 500 nodes, seed 8, the publisher had its full 28 outbound peers, 21 of them hostile, and p99 was 1,921 ms. Capping each peer at an equal share changed nothing, since they had about that already.
We then had any wide uplink deal a third copy of each stripe to any peer, in place of most of what it granted to subscribers. That run then gave 485 ms over 8 blocks. The reference gave 333 against 342 ms on 150 nodes, and streaming 157 against 160.
But on 4,000 nodes (seed 7301, 20 blocks) it made p99 1,675 ms, against 717 without it, and it did not save `sybil-nat`. It is gone again: [the causes were others](relay-attacks.md#leeches-had-the-uplinks).

## Wrong guesses

- **That a model would converge faster than measurement.** It converged faster, to the wrong answer.
- **That pacing each parent to a share would need an estimate of every parent's readiness.** One overcommitted rate for the whole downlink is enough.
- **That outbound peers could be served first.** Nearly half of them are Sybils. Only stripes that a peer supplies earn it much.
- **That a fetched block is a safe fallback.** Behind a shared bottleneck, seven nodes that all fetched stood still for good, where the same nodes kept up while they were subscribed.
