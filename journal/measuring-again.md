# Measuring the simulated figures again

Most simulated figures were of a relay that had since been replaced. These runs are of `519090a1`, on seeds that had not been looked at, in 100 minutes of ten cores and what else was idle. [The results](../results/simulated.md) have the figures. This page has what they leave out.

Two later fixes to polling, `242855b4` and `3b3235d2`, are not in them. Those change a run only where a proof waits for a certificate, the tip stalls or no peer holds a block.

## The costs

The simulator charges 24 ms to apply a full block, and 120 µs for a query. A real warm node answers 23 to 37 ms after the last byte at p99, so the costs were left as they were.
A cold one takes 42 to 52 ms at the median, and up to 237 µs for a query. No run stands for that.

## What did not fit

| Run | CPU seconds | Memory | |
|---|---|---|---|
| `tip-4000` | 2,400 to 2,600 | 8 GB | It took 1,010 s with the first relay |
| `sybil-30` | 7,000 in two tries | over 24 GB | Stopped after 58 of its 190 s |
| The same on 1,000 nodes | 2,200 | 10 GB | |
| `betrayal-in-reorg --nodes 1000` | 4,400 | limited to 5 GB | Stopped at the betrayal, when the collector took 60% |
| The same with `--blocks 20` | 4,000 | 19 GB | The trial in the results |

The wrong guess was that memory grows with nodes alone: 300 nodes of `sybil-30` need 0.6 GB, and 4,000 far more than 13 times that. A `GOMEMLIMIT` that is too low does not stop a run, but halves its speed.
So there was time for under half of the 200 worlds that the goals ask for, and for few of the attacks.

## GossipSub

The model had only the usual degree of 8, and now takes any. These are 20 blocks on 300 nodes of the reference network. Cells are p50 / p99 in ms / copies.

| Degree | With the usual loss | With no loss |
|---|---|---|
| 3 | 1,685 / 15,742 / 7.2 | 1,185 / 15,616 / 6.2 |
| 4 | 1,533 / 14,191 / 7.7 | 1,068 / 13,277 / 6.6 |
| 5 | 1,512 / 14,928 / 8.0 | 803 / 12,760 / 6.5 |
| 8 | 1,343 / 17,013 / 9.4 | 565 / 18,159 / 8.3 |

The real library was at its best on TCP with BBR, which the simulator lacks. No loss is a generous stand-in for that: it shortens the median by 30 to 60%, and the tail little. On 1,000 nodes and 60 blocks, 142 nodes were not live at the end.

## Misses, beside the release

No scenario was found to have got clearly worse. Five of those that missed were run at `28fb20fa` too, with the same seed.

| | `519090a1` | `28fb20fa` |
|---|---|---|
| `small`, copies | 1.758 | 1.756 |
| `overload`: the others' p99; the slow nodes' use of their links | 551 ms; 48% | 500 ms; 50% |
| `modest-leech` on 200 nodes, p99 | 1,051 ms | 757 ms |
| The same with seed 41002, 20 blocks and 40 s of warm-up | 685 ms | 740 ms |
| `roots` on 200 nodes: the first 9 s; later | 2,434; 873 ms | 2,579; 827 ms |
| `one-honest-peer`, seeds 41001 to 41004: time to tip, s | 258, 244, 242, 263 | 272, 246, 244, 267 |
| The same: p99, s | 4.9, 3.9, 3.8, 3.8 | 5.3, 4.8, 4.1, 4.5 |

- **`small`** depends on whether its seed has a burst. Seed 9801 gives 1.451 copies, where `dd8decb` gave 1.43.
- **`overload`** was better at `dd8decb`, with 354 to 425 ms and 63%, on other seeds. One pair of runs cannot tell 551 from 500.
- **`modest-leech`** is worse on one seed and better on the other. On the second, `49a9bf90`, which declines pulls, gave 637 ms, and its parent 771. So no commit was found to blame.
- **`roots`** was within its limits at `a9efb16`, with 1,337 and 714 ms on seed 2. The release misses them too.
- **In `one-honest-peer`** with seed 41001, the victim was live but 4 to 5 s behind throughout the last minute, which fails the run. It took in 1.6 times the chain's rate over its one narrow path.
  That looks like [B240](bugs/B240-drippers-on-a-thin-link.md). The release failed on none of the four seeds.
- **`fast-restart`** misses among the nodes that stay, and **`fast-day`** just after the failover, [as on seed 81](open.md#not-yet-settled). Neither was traced.

`group-lag` had a p99 of 184, 183 and 183 ms with no group, 193, 195 and 196 under a near leader, and 258, 262 and 263 under a far one.

## Worlds

Two queues ran consecutive seeds, from 7340000 and from 7340100, until the time was up. Every world that was begun ran to its end. These failed, and all are strained. Only the first was traced.

| World | Strain | p99, ms | Par | Nodes late, and slow to start | |
|---|---|---|---|---|---|
| 7340000 | overload, trickle | never | 794 | 10, 0 | [B4281](bugs/B4281-site-of-ten-falls-behind.md): 316 missing pairs, and ten nodes not live at the end |
| 7340004 | overload | 500 | 275 | 2, 0 |  |
| 7340007 | overload | 2,533 | 666 | 5, 0 |  |
| 7340026 | source | 7,054 | 161 | 153, 0 | The publisher has 2 Mbit/s |
| 7340031 | overload, tcp | 672 | 315 | 2, 8 | One node never went live. Four of the slow ones have no UDP, as in [B1323](bugs/B1323-random-worlds.md) |
| 7340038 | source | 1,844 | 362 | 0, 0 | The publisher has 2 Mbit/s |
| 7340039 | overload, site, tcp, trickle | 724 | 160 | 2, 7 |  |
| 7340041 | site | 1,596 | 143 | 0, 0 |  |
| 7340101 | overload | 2,050 | 587 | 2, 0 |  |
| 7340110 | overload, tcp | 1,794 | 785 | 3, 1 |  |
| 7340122 | overload | 1,581 | 528 | 11, 7 |  |

At `96fdad9a`, 18 of 98 had failed, and 36 were close to par. Here 11 of 81 failed and 34 were close. On different seeds, that is too small a difference to show a gain.

World 9930022, in which no node was live at the end, is [B4280](bugs/B4280-runs-outlast-thin-uplinks.md). No node is stuck there. The default world 2 fails by its p99 alone, with 889 ms against a par of 212.

[B4074](bugs/B4074-a-thin-link-wins-a-trial-of-tcp.md) still fails on both of its seeds. Its partial cure was left out again, since it needs real policers to be run again, and would have drawn all these runs anew.
