# A simulator that is fast enough to design with

**The problem.** The relay has to be designed at 1,000 to 16,000 nodes, where nothing real is
affordable, and its tail is decided by transport details: a pacer that lets out 10 packets of a
12-packet chunk, and a lost last packet that waits for a probe. A full block is 900 packets a
node, so 4,000 nodes for 95 blocks are 340 million packets and half as many acks.

## Choices

| Question | Taken | Not taken, and why |
|---|---|---|
| Unit of work | a *train*: the packets that leave a connection together, with a bit for each | packets: about ten times the events. A fluid model: no tail loss, which is what makes p99. Neither was built |
| Order of events | one small heap for each host; hosts run in parallel within the least one-way delay | one global heap: serial, and too large for the cache |
| Repeatability | shards and the order of their mail depend on the number of nodes, never of workers | |
| Messages | by pointer, charged their encoded size; half of the swarm's seeds encode and decode them too | |
| Coding | looked up and charged | done in earnest only for a block whose chunks are wrong |

## Speed

One machine, shared and busy, so read these to 20%.

| | Wall, 4 workers | CPU | Memory |
|---|---|---|---|
| The engine alone: 1,000 nodes, 60 blocks of like traffic, 76M events (82f6595) | 13 s | 52 s | |
| Whole nodes: 1,000 for 95 blocks (35a1a8d) | 60 s | 226 s | 1 GB |
| `tip-4000`: 4,000 for 95 blocks (39942ff) | 292 s | 1,010 s | 5.4 GB |

The aim was 20 s for the second row, and it is missed. The guess had been 120 ns an event; it is
680, and nearly all of that is the first touch of a train or a connection. Two remedies were tried,
side by side on 1,000 nodes for 25 blocks:

| | CPU, s |
|---|---|
| As it was | 78 |
| Huge pages under the heap | 64 |
| And reading each window's trains and connections ahead, in loops without dependencies | 59 |

Huge pages stayed. The reading ahead did not: 8% did not pay for code that must know the layout of a
connection, and it was not committed.

### A second attempt

A row with Sybils took over an hour of CPU. We expected a hot spot: a repeated check, an encoding, the
checker, spinning workers. There was none. No function had over 5%, the checker did not show, and
nearly every sample stood at the first touch of some memory. With a window of 10 ms, a host's state
has always left the cache before its next turn.

| Change | Why |
|---|---|
| A calendar for each shard in place of a heap for each host | Filing an event appends to a list, and a window's events are known before it runs |
| Prefetch instructions, in three steps ahead of each event | The earlier reading ahead used loads, which wait; these overlap with work |
| Policies' notes on a peer in the `Peer`, not in maps | Two maps and a list were searched for every message. Real nodes gain too |
| A body's transactions walked once; chunk sets as two words; times with a monotonic reading | About 2% each, by the profile |
| `GOGC` 200 | The collector took an eighth. It costs half as much memory again |

Every report stayed the same, byte for byte. One machine, shared and busy; seed 1:

| CPU, s | Before | After | |
|---|---|---|---|
| `sybil-30 --nodes 600 --blocks 15` | 227 | 156 | `b391abc`; 8 and 4 workers, minutes apart |
| `sybil-30 --nodes 300 --blocks 3 --warmup 20s` | 59 | 41 | `2f5030e`; both at once on one core |
| `tip-4000 --nodes 600 --blocks 5 --warmup 30s` | 45 | 33 | half-way; side by side |

That is 30%, where we had hoped for half. Two traps: the address of a field costs a nil check, which is a
load of the very line that was to be prefetched; and days kept as growing slices took 400 MB more than
pages do at 600 nodes. A profile-guided build gained 3%, and was not kept. What is left is flat, and over half is the policies themselves. Sybils triple the cost through
real work: churned connections, and a relay that reviews its repairs at every `Have`.

## Calibration

The transport was written from quic-go's source and compared with it before any tuning. It needed
none: on eight patterns the medians were within 9% and the bytes within 0.4%. The one apparent miss,
19% more bytes for small messages, shrank as runs got longer. It fits one late probe of the path's MTU.

The whole node was another matter. 48 nodes, seed 1, 30 blocks:

| | Header seen, p50 | Complete, p50 | Lag p50 | Lag p99 | Copies |
|---|---|---|---|---|---|
| Real, 12 machines (ff61251) | 54 | 214 | 252 | 359 | 1.212 |
| Simulated, first costs | 45 | 174 | 202 | 340 | 1.210 |
| Simulated, corrected (0973fe2 with the costs of 92935e7) | 53 | 210 | 239 | 363 | 1.208 |
| Real, one machine of 32 cores with nothing else on it (0973fe2) | 53 | 213 | 313 | 431 | 1.213 |

The first costs were those of warm benchmarks, and left out handing the block to the sequencer's
node and the sending of a packet. Timing each step in both backends showed where: the header was
already 9 ms late before any chunk moved. The third row is a fit, not a test; `d759740e:results/calibration`
has runs on other seeds and a later relay.

The last row is a trap. That machine was 80% idle on average, but all 48 nodes save and apply a
block in the same tenth of a second, and then they are short of cores. Its network steps agree, and
its lag is 60 ms too high.

**GossipSub** is modelled from the library's source, with no fitted constant. At first it seemed
wrong, because 48 nodes collapsed: some never got a block. The real library did the same, on the
same seed: 23 missing pairs and 8.88 copies, against the model's 22 and 8.79. The likely cause is that a node
asks every peer that offers a block for the whole of it, until one has delivered, so falling
behind multiplies its load.

## Crowded machines

At four nodes a core, real lag was 2.5 times the simulator's. A sum shows why: 32 nodes at 178 ms of CPU
a block keep 8 cores busy for 712 ms, and the real median was 699. All of a block's work comes at once.

So hosts can now share a machine, whose threads take equal turns. They must then run in one order of
time, so a machine is never split between shards. Three sets of costs were tried on the small
rehearsals, keeping the large runs back. Complete / answerable at p50, in ms:

| Costs | 128 nodes, 2 a core | 256 nodes, 4 a core |
|---|---|---|
| Real | 227 / 297 | 313 / 501 |
| As they were: 112 ms of CPU a block for the state, 38 for packets | 248 / 389 | 296 / 671 |
| From a profile of 16 real nodes: 51 for the state, 115 for packets and Go's scheduler | 326 / 376 | 573 / 762 |
| The same without the scheduler: 76 for packets (kept) | 256 / 306 | 412 / 588 |

The state's cost had been measured at 3 GB, but real runs at the tip start empty, and there QUIC costs
more than the state. The scheduler's fifth is mostly threads going to sleep and waking, which we took to
fade when cores are full; that choice was made after seeing the third row.

On the large runs it found most of the median at four a core, a third of the gap at two, and missed both p99s
by a third (the table (`d759740e:results/calibration/README.md`)). The tail belongs to the slowest
machines. Under equal loads they were from 34% to 68% busy, and the worst of the 4,000 nodes was on the
busiest of 125. Their differences alone raise the p99s from 389 to 420 and from 673 to 762; with the CPU
that a block really took, every figure is within 15%. So nothing in the node collapses when cores are short.
It queues, and what helps is less CPU a block.

Still wrong: real nodes complete a block sooner and save it later than simulated ones (116 ms from one to
the other at four a core, against 39), and at four a core the simulator has 1.31 copies against 1.25.
In the herd's reorg, shared cores give 7.3 s against 6.0 with idle ones, so they are not the main cause of the real 11.3. [reorg.md](reorg.md) has that, and [herd.md](herd.md#a-backlog-that-feeds-on-itself) what they did add.

## The median that was 24% too high

We had compared single runs. With one placement and twenty draws of everything else, the simulated median of
48 nodes ranges from 213 to 327 ms. It follows how much the sequencer uploads (correlation -0.7 to -0.9 on three
seeds): near 6.9 copies it is about 230, and near 5 about 320. The real runs lie the same way, with 184 at 6.7
copies and 286 at 5.5. So most of the difference is spread, and it is the relay's: the source's upload depends on
whom it dialled.

Of that run's 45 ms, 19 are also the state, charged at 28 ms where an empty one took 9. The other 27, to a complete
block, are well inside the spread, but no draw was as fast as the real run, and we have not found why.
