# Chunks in datagrams

*Replaced by [one datagram transport](datagram.md). The code described here is at `8d8d867`.*

**Decision.** Chunks, headers and offers leave QUIC's streams, and go in sealed datagrams with reports, repair and a pace of their own.
The stream remains for backlogs, for paths that keep overflowing, and for peers that do not answer. The runs are in `d759740e:results/datagrams.md`.

## The problem

A connection carries about three chunks every two seconds. QUIC treats that as a flow: it paces the last two packets of a chunk, cuts its window at every chance loss, holds later chunks
behind a lost packet, and acknowledges every other one. An oracle without all that had [gained 15 ms, and 110 at 1% loss](relay-design.md#wrong-guesses). And every packet
woke several goroutines, which made the network [the larger half of a node's CPU](one-node.md).

## What was built

The protocol is one state machine without clock or socket, which the node and the simulator both drive. So there was no model to get wrong, and the first simulated figures came before any socket code.
In a node the socket's reader opens a piece and takes the machine's turn, and whoever has the turn sends a chunk with one call. Keys come from the connection's TLS, so nothing is negotiated.

| p99 in ms, copies; simulated, 600 nodes, `ca2dbe1`, median of three seeds | Streams | Datagrams |
|---|---|---|
| Reference network | 355, 1.23 | 340, 1.21 |
| 1% loss | 463, 1.26 | 348, 1.23 |
| 2% loss in bursts of 4, 20 ms of jitter | 515, 1.26 | 436, 1.23 |
| Half at home, a tenth restarting each minute | 410, 1.29 | 386, 1.28 |
| Queues of 15 ms / of 5 ms | 382 / 454 | 352 / 403 |
| All links 20 Mbit/s | 923, 1.32 | 825, 1.28 |
| 30% Sybils (seeds differ by more than this) | 412, 1.54 | 372, 1.47 |

On 32 real processes p99 went from 338 to 313 ms, and from 643 to 325 at 1% loss, for a third less CPU. The simulator had said 315 and 327.

**Reports, and not silence.** We had meant to send none unless something was missing. But a full queue takes whole chunks, which the receiver cannot miss, and a dead path must be noticed.
One report for a burst replaces some six acks a chunk.

**The small messages too.** With only chunks moved, the profile still had more time in QUIC than in the datagrams: 150 lone messages a block each way, each with its ack. Headers, offers and *done* can
all bear to be late once in a thousand times, so one report a second covers them. Pulls, subscriptions and grants need their order or their promptness, and stayed.

**Parity** costs a twelfth, so the receiver asks for it only where loss times round trip is high. At 1% loss it takes p99 from 373 to 348 ms for 0.01 copies. Asking five times as readily gains nothing on the reference network.

## Congestion

The first version won wherever links had room, and lost where they had none. Simulated, seed 1, before `f044f65`; p99 in ms:

| Pace of each connection | 15 ms queues | 5 ms | 20 Mbit/s |
|---|---|---|---|
| Streams | 410 | 473 | 1,014 to 1,095 |
| Halved at each overflow, down to 0.1 MB/s | 443 | 511 | 1,256 |
| and a node-wide limit at the true uplink, by an oracle | 451 | 507 | 1,334 |
| Never changed | 399 | | 999 |
| A tenth of the receiver's downlink, by an oracle | 399 | | 1,126 |
| **Halved down to 0.5 MB/s, and a poll trails each burst after an overflow** | 398 | 423 | 948 |
| and the oracle's uplink | 396 | | 890 |

The 20 Mbit/s column has 600 nodes in the second and third rows, and 300 below. Slowing one connection far only draws its chunks out: the queue is filled by twenty others. Never slowing is as quick, but at 15 ms drops
three times as many packets as streams do. A rate told by the receiver was no better even with an oracle, and was not built; the relay now staggers what a thin downlink gets.
Below the floor the answer is Reno itself: a link whose repairs pass a fifth of what it sends goes back to its stream.

**The uplink's estimate had been leaning on Reno.** A receipt was taken to show that everything sent before it had got through, which is false once a queue drops. With 20 Mbit/s links a quarter of all packets died in their
own uplink, and a 100 Mbit/s source believed in 139. A brake on the pace, of up to a half, left the drops as they were. Taking the lost bytes off each measurement cut them to a third, and that source's p99 from 478 to 365 ms.
Falling at once on a loss of 8% let three peers in ten talk some 50 Mbit/s nodes down to 6, so that now takes 22%, which is more than a peer can go on claiming. With every peer claiming all it can, p99 is 355 ms against 343.
That overlooked peers that save their credit and claim total loss in every fifth block, which took the sleepers' block from 0.8 s to 1.8 and 3.5 (400 nodes). Since `781a429` a flood must come twice running, unless the rate is still a guess.

**A backlog is a flow.** In `reorg-thin-link` a 20 Mbit/s downlink is overrun for many seconds, and half of each chunk came and was wasted: 20 to 28 s, where streams took 16 to 17 (eight seeds).
Half of that was the relay's new price, which put more stripes on far parents. Backlogs now keep to the stream and thin nodes keep the old price, which gives 17 to 22. The rest was not found.

## Wrong guesses

- **That the missing piece was a node-wide limit.** Its oracle improved medians by 40 ms and p99 not at all, until the floor was raised.
- **That the relay's spares would cover what a link forgot when it went back to the stream.** On real sockets, beside two Reno flows on 20 Mbit/s, a block never completed. Since `ca2dbe1` only a dead path loses chunks.
- **That a 50 Mbit/s source had regressed.** Its first twenty blocks are as bad on streams (p99 about 1.2 s). It then settles near 525 ms.

## What is left

- On thin links and 5 ms queues datagrams still lose somewhat more packets than streams did, and competing Reno flows get a tenth to a quarter less. No real policer was tried, only a queue of 1 ms.
- Two dozen senders at one instant overflow a 50 ms queue about one block in ten, as their paces grow back (p90 211 ms, against 157 on streams). The relay's trees seldom do that.
- A block still takes about 1,500 switches of thread, two in five of them for lone packets and ticks.
- The simulator charges a datagram what it charges a QUIC packet, several times too much.
