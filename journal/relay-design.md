# How a block spreads

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Decision.** Coded stripes, pushed along standing subscriptions that each node chooses from measured
arrival times, with pulls as repair. Headers are flooded on the same connections. GossipSub left the node.

## The problem

Whole blocks on GossipSub take seconds ([baseline.md](baseline.md)), for three reasons that tuning does
not touch. A node forwards nothing until it has all of a block, so every hop costs a whole download.
One QUIC connection at 0.1% loss carries about 48 KB a round trip, so that download is 20 round trips.
And each node gets the block six to ten times, which fills the links that the next block needs.

The floor is set by the slowest downlink in the furthest region: 108 ms of flight to Singapore, 181 ms for
64 chunks and their packets at 50 Mbit/s, and then decoding and the state root. To be near it, that node's
downlink must fill almost as soon as light allows and carry almost nothing twice. That asks for chunks that
are relayed on arrival, spread over twenty or more connections, with no round trip spent on asking.

## What was built and run

All four share the chunk format, the peer set, the pacing and the repair code; they differ in what is pushed.

- **Pull.** Every node tells every neighbour what it holds, every 15 ms, and pulls from the quickest.
- **Push early.** The same, and a node pushes each of its first 8 chunks to 3 of 8 mesh peers.
- **Push 1, push 2.** The same, and every chunk is pushed to 1 or 2 of the 8.
- **Stripes.** Subscriptions, as in the package comment of `internal/relay`.

Simulated, 600 whole nodes on the reference network, 15 full blocks after 40 s, seeds 1, 2, 3, at b456ad4.
The simulator's cost of a hop was raised afterwards, which adds about 25 ms to the p99 of stripes.

| Design | p50, ms | p99, ms | Copies |
|---|---|---|---|
| Pull | 490, 519, 485 | 806, 825, 793 | 1.40 to 1.44 |
| Push early | 380, 407, 376 | 735, 755, 742 | 1.77 to 1.80 |
| Push 1 | 360, 376, 350 | 706, 697, 698 | 2.21 to 2.24 |
| Push 2 | 352, 373, 354 | 674, 681, 642 | 2.69 to 2.73 |
| **Stripes** | **231, 211, 218** | **365, 365, 365** | **1.20** |

Under withholding: 400 nodes of which 120 hostile, half of the honest behind NAT, seeds 1, 2, 3, at 0d5af90.

| Design | Silent: p99, ms | Copies | Claim and withhold: p99, ms | Copies |
|---|---|---|---|---|
| Pull | 864, 840, 865 | 1.40 | 824, 816, 839 | 1.76 |
| Push early | 809, 824, 806 | 1.56 | 797, 791, 766 | 2.14 |
| Push 2 | 770, 802, 783 | 1.94 | 838, 792, 780 | 2.83 |
| **Stripes** | **373, 375, 371** | **1.19** | **450, 366, 449** | **1.24** |

The rivals run at both commits with `relay: pull`, `push-early`, `push-1` or `push-2` in a scenario, and were
removed in 3e2bbf9. They had less tuning than stripes, but stripes were at 369 ms on their very first run,
before any. A blind push buys little at the tail because it cannot know who lacks a chunk, and the last third of a
block still comes by asking. Stripes remember that answer from the block before.

## Choices inside the design

**Measured times, not a map.** Each node offers when it usually has each stripe, counted from when it saw the
header, and the offer's own flight ties the two clocks. A subscriber adds a price for the parent's queue and
for the connection's window, and takes the earliest 71 of 128. This is distance-vector routing with time as
the metric. Regions, wide uplinks and crossings of the ocean all fall out of it: on the reference network a
gigabit node ends up pushing about 140 stripes and a 50 Mbit/s node about 22. A node
that has rebuilt the block offers every stripe at that time, which caps any count to infinity. That was not enough: [relay-rumours.md](relay-rumours.md).

**One geometry for every size.** Small blocks were to go whole. But flooding 2 KB over 55 connections costs
more than 71 chunks of 32 bytes with their proofs, and one geometry keeps one set of trees and one code path.
The price is fixed overhead: a run of 76 KB blocks costs 1.96 copies, and of 256 KB blocks 1.35. Blocks under a
quarter of the recent largest do not train the trees, or a quiet spell would lead them through thin uplinks.

**Deliver before encoding again.** The usual advice is to decode, re-encode and compare the root before trusting
a block. The header also signs the hashes of body and diff, which settle that sooner. Re-encoding only decides
whether the node can supply the chunks that it never received.

**Proof nodes of 20 bytes.** Forging needs a second preimage. A collision helps only the signer, who can
encode badly anyway. It saves 84 bytes a chunk.

**No GossipSub for headers.** A chunk cannot be checked before its header, so the header has to precede it on
the same stream anyway. Once it does, sending it on the other connections too is 15 KB a block. What remains is one
mesh with one reputation, and a simulator that runs the shipped code and no model of it.

## Wrong guesses

- We expected the tail to come from lost packets deep in a tree. On the reference network it is almost only the
  50 Mbit/s nodes in Singapore, whose lag hardly varies: 361 ms at p10 and 378 at p99.
- We expected stripes to be the fragile design under withholding, since trees remember. Remembering is what
  lets them stay away from a withholder, while pulls meet it afresh in each block.
- We did not expect the danger to be in measuring one's own uplink: see [relay-uplink.md](relay-uplink.md)
  and [relay-under-attack.md](relay-under-attack.md).
- We thought that chunks as bare datagrams would gain 30 ms. With no congestion window and no pacing at all, by an oracle, 1,000 simulated nodes
  gained 15 (p99 397 to 382), though 110 at 1% loss. [Built in earnest](chunks-in-datagrams.md), they gained the same.

## Where the tail's time goes

The p99 is a 50 Mbit/s node in Singapore. Tracing its chunks (1,000 simulated nodes, b391abc) gives 16 ms at the source, 108 of flight, 55 until
its downlink is full, 181 on the downlink, and 36 to decode and check the root. Only the 55 is the relay's, and the nodes that could fill it sooner
are the source's few first neighbours.

Coding the diff apart from the body and sending it first would hide the root check behind the body's download. But the diff's spare chunks would then
cross the downlink before the body ends, and not after. On paper that leaves 17 ms of 396, for two codes, two sets of trees and an apply that may be taken back. Not built; [a simpler way](relay-diff-first.md) gained more.
