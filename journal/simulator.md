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
already 9 ms late before any chunk moved. The third row is a fit, not a test; `results/calibration`
has runs on other seeds and a later relay.

The last row is a trap. That machine was 80% idle on average, but all 48 nodes save and apply a
block in the same tenth of a second, and then they are short of cores. Its network steps agree, and
its lag is 60 ms too high.

**GossipSub** is modelled from the library's source, with no fitted constant. At first it seemed
wrong, because 48 nodes collapsed: some never got a block. The real library did the same, on the
same seed: 23 missing pairs and 8.88 copies, against the model's 22 and 8.79. The likely cause is that a node
asks every peer that offers a block for the whole of it, until one has delivered, so falling
behind multiplies its load.
