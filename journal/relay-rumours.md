# Rumours of dead stripes

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Decision.** A stripe that fails to come is withdrawn from offer at once, and not after a vote of three blocks.

## The problem

With 30% Sybils whole runs were slow: p99 861 and 815 ms at 4,000 nodes, against a limit of 800. The median moved as much as
the tail, and no remedy had helped ([peers.md](peers.md)). All figures here are simulated: `sybil-30-own`, 700 nodes, 12 blocks
after 40 s, at b391abc or just before, with only the named thing changed.

We first took the attack apart.

| Seed 4 | p50 | p99 | Moves a node and block |
|---|---:|---:|---:|
| The whole attack | 498 | 597 | 17 |
| without leeching | 456 | 564 | 16 |
| without churning slots | 423 | 550 | 12 |
| without false offers | 381 | 518 | 10 |
| silence alone | 324 | 421 | 5 |
| the source ignores Sybils, by an oracle | 355 | 470 | 11 |
| everyone does | 315 | 418 | 5 |
| no Sybils | 277 | 386 | 5 |
| The whole attack, and the source uploads 20 copies | 464 | 580 | 14 |
| The whole attack, with no congestion windows or pacing, by an oracle | 468 | 585 | 13 |

No one part explained it, and neither more upload nor a perfect transport cured it. Lag followed the number of moves. Then we
traced single chunks from the source. A node's first 45 were nearly as early as in peace. Most of its last 15 were expected at
200 ms, and came at 450 from whoever had first rebuilt the block. They had no root at all.

A node offered the median of a stripe's last three times, so a stripe that died stayed on offer for one more round. In that round
neighbours moved to it, and believed the offer until two blocks of their own had gone by. Each rumour so bred more than one new one, and
they never died out. It is distance-vector routing's count to infinity, and the cap that we had relied on, that every node has
every stripe once it has the block, bounds the claim but does not stop its spread. In peace roots are too seldom lost to start it.

## Options

| | Seed 4: p50, p99 | Seed 6 | Moves |
|---|---|---|---:|
| As it was | 498, 597 | 528, 636 | 17, 20 |
| A moved stripe's first real time replaces the offer that it was taken on | 351, 463 | 317, 422 | 8 |
| **A stripe that was due 60 ms before the end, and never came, is withdrawn** | **333, 416** | **336, 454** | 8 |
| Both | 351, 496 | 331, 461 | 8 |

Three of those 8 moves are trials. We kept the second, which also acts on stripes that have not moved, and recovered
sooner after sleepers turned (p99 ten blocks later, two seeds: 478 and 470 ms, against 462 and 621, and 648 and 660 before).
It changes nothing in peace (1,000 nodes: 393 against 397).

With it alone the full-size run that had missed gave 703 ms. The rest was the source: [relay-publisher.md](relay-publisher.md).

## Wrong guesses

- That the source's first hop was the whole cause. It starts the rumours, which is why the oracle helped.
- That congestion windows to the source's few honest peers were the limit.
- That honest uplinks were the scarce thing. Without leeches they were nearly idle, and it was nearly as slow.
- That a median is a safe way to smooth. It is for a measurement, and not for a claim that others repeat.
