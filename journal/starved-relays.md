# Relays that are short of CPU

**Decision.** A node that is short of processor time fetches no second copy of a block whose chunks are still coming. Nothing else in the relay changed.
Starved parents cost the peak's tail little, and the rules that would avoid them gained less than they cost. A reorg among starved nodes still takes as long as its CPU does ([B5604](bugs/B5604-a-reorg-is-slow-where-cpu-is-short.md)).

## The problem

[On 100 machines](proof-on-many-machines.md), the slowest 1% waited 92 to 198 ms for the header and 112 to 225 for the rest of the block. We guessed that they waited for starved parents and roots.
On 1,000 nodes, ten to a machine, a reorg took 57 s, and late nodes were seen to take each block twice.

## Whom the slow pairs wait for

The simulator's machines can now stall (`machines.withheld`). Two thirds of the stalls last 5 to 30 ms, and one in a hundred over 100. That is harsher than the rented machines, where 99% of wake-ups were under 15 ms late with half of the CPU withheld.
The case has 70 nodes on the links of `hosts-peak`, without racks or a group, with a machine of eight cores each and `state_write: 2us`. Lag is taken over 14 s, from 3 s into the peak.

| Simulated, seed 1: p99 until a block is complete, ms | On the calm machines | On the others |
|---|---|---|
| No machine stalls | 177 | 176 |
| A third lose 55% | 203 to 215 | 271 |
| The same, and an oracle stops those from granting any stripe | 191 to 192 | 265 |

**So the slowest pairs wait for their own machines.** The header alone is 62 ms later there at p99, though six peers announce it.

- **The publisher does deal to starved peers,** about a third of its stripes. Keeping them out changed nothing, since all 64 stripes are dealt and nodes choose the early ones.
- **Nodes do leave starved parents,** though they go only by means. Those had 20 stripes of children each, against 34 when calm.
- **A starved node blames its downlink** for 15% of its blocks, and the estimate of that link does not fall. Its parents are judged against each other, so a delay that all share counts against none.

These are p99 of tip lag in ms on seeds 1 to 6, with 10, 20 and 55% withheld from a third of the machines each.

| | p99 | Mean gain | Copies |
|---|---|---|---|
| As it is | 309, 308, 318, 344, 290, 311 | | 1.21 to 1.22 |
| An oracle keeps the most starved from being parents, and where it can from being roots | 308, 315, 322, 354, 284, 301 | none | the same |
| Repair begins 15 ms sooner | 299, 309, 319, 334, 282, 296 | 7 | 1.22 to 1.23 |
| "Take up to 38 stripes of large blocks where chunks straggle" | 298, 289, 305, 341, 272, 290 | 14 | 1.31 to 1.32 |

Where only a third stall, the oracle gains 12 ms of 259 over all nodes, and 29 of 213 on the calm ones. No rule that must first find the starved could gain more.
The spare stripes were reverted. They cost 8% more bytes and packets wherever chunks straggle, also on the starved machines, and several scenarios allow only 1.3 copies.

## The first seconds of a peak

In a later run on 100 machines, the network's part of the steady tail was small, but the first 3 s of the peak had a p99 of 680 ms. The simulator shows the same in `hosts-peak`, and 190 ms without the racks.
While blocks are small, each rack exports 500 to 670 stripes. At the peak that is up to twice what its link carries. The exports fall to about 200 within half a second.
But a few nodes with 10 to 18 stripes from a rack stay 600 to 900 ms late for another second, and pull nothing. Their chunks trickle in, and repair waits for a pause.

| Simulated, seeds 1 to 6 | p99 in those 3 s, ms |
|---|---|
| As it is | 516, 625, 572, 577, 507, 499 |
| "Pull in a backlog without waiting for a pause" | 456, 502, 478, 466, 455, 447 |

That commit was reverted, since it acts in every reorg and on every thin link, and there was no time to try those. **It is the best lead.** It should probably hold only while the node's downlink has room and its other neighbours are on time.

## A late node took blocks twice

A real node whose processor is short gets its chunks late, though its downlink looks idle. So after 4 s it took them for dripped, and [fetched the blocks as well](bugs/B5800-a-starved-node-took-blocks-twice.md), often while it held half of their chunks or more.
The relay now measures how late its own ticks come. That was 2 to 7 ms on shared cores with room, and 35 to 120 ms amid a reorg. From 10 ms, it treats its processor as it does a full downlink, and does not fetch a block that is still coming.

These are real processes: 16 honest nodes and 6 Sybils on two cores, with the publisher and the lab on a third. The Sybils turn, and a reorg of 20 full blocks follows. Old and new ran in turn, on seeds 3 to 6.

| | Before | After |
|---|---|---|
| Blocks that were left to be fetched while they were still coming | 126, 218, 108, 44 | 0, 0, 0, 0 |
| MB of payloads that were fetched | 23, 73, 20, 3 | under 2 in each |
| Copies at the worst node | 1.55, 1.56, 1.48, 1.38 | 1.37, 1.35, 1.40, 1.38 |
| Copies that the publisher sent | 7.9, 9.4, 10.2, 7.1 | 7.0, 8.5, 7.5, 7.5 |
| Until the last node had switched, s | 21.7, 28.4, 29.0, 15.9 | 20.5, 24.0, 16.8, 15.4 |

**The second copies are gone, but the gain in time is not proved.** The machine was busy, and a node's CPU for a block ranged from 69 to 86 ms. In the two pairs where that was alike, the gain was 0.5 and 1.2 s. The first old run measured 24 blocks, and the others 20.
Three later runs of the new code took 13.9 s, 23.7 s, and longer than the run. In that one the nodes were over 15 s behind, so many left the relay as they should, and the publisher sent 14 copies.
Without stalls, simulated ticks are never late, so the rule does not act in the project's scenarios. With them, a betrayal among 60 nodes took 26.9, 24.8 and 26.4 s, against 27.7, 26.0 and 26.4.

| Also tried | Outcome |
|---|---|
| Such a node also pulls and moves as little as one whose downlink is full | A quarter of the pulls, and blocks were complete later: 4.0 s against 1.4 at the median (one pair of runs) |
| "Code the segments of a fetched block again", so that its parents stop and its children are served | That simulated betrayal took 24.5, 24.9 and 25.9 s, and one real pair 19.3 against 19.9. But parents that drip would no longer be measured on such a block, and the attacks were not run with it |
| "Shun leeches and offer less often while the processor is short" | Three tenths fewer offers or more, about as many chunks, and no gain in time in three pairs |

## The relay's own CPU

Ten real nodes were profiled through that reorg, and used about 62 ms of CPU for each block. The state took over half of it.

| | ms a block |
|---|---|
| Rebuilding segments; joining them | 2.9; 1.0 |
| Handling the relay's messages, with 0.4 for signatures | 1.9 |
| The relay's tick | 0.7 |
| The fetcher's plans | 0.9 |

On the brief's chain a simulated node has about 400 events a block. Of those, 140 are chunks and 180 are the transport's reports and timers. The relay adds 25 offers, 20 other messages and 15 timers.
No part of the policy was worth a change.

## What stands in the way

- **A reorg among starved nodes is bound by CPU.** Their cores were never idle from the reorg until the last node had switched. Only less work for each block can shorten that.
- **Starved nodes misjudge their links.** Amid the reorg, real nodes' estimates of their uplinks fell by a third to four fifths, and stayed low. Many took the delays of starved peers for a shared link, and remembered that for minutes.
  With that verdict switched off, one real and one simulated run were no quicker. It may matter where only some machines are starved.
- A node that is not starved still fetches a block that its parents have left 4 s overdue, and stays subscribed. That is its defence against dripping.
- No starved herd was run, and the stalls of the first section were not tried on real processes.
