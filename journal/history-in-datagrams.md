# Bulk data on long paths that lose packets

*Replaced by [one datagram transport](datagram.md). The code described here is at `8d8d867`.*

quic-go's Reno takes every loss for congestion. At the reference 0.1% one connection carries 0.45 to 0.6 MB/s from 90 ms away, and the chain grows by 0.52.
So a node whose one honest peer was in another region never reached the tip, and four archives gave a gigabit link 28 Mbit/s.
Our first cure, [TCP with BBR](transport.md), worked only where the sender's kernel had BBR, and neither the simulator nor the emulated links could judge it.

Unless marked, figures are single runs of `go run ./lab/transports` on a busy machine: real sockets in a network namespace, 90 ms, 0.1% loss, a 50 ms queue, seed 1.
Runs of whole nodes are in `d759740e:results/sync.md`.

## The options

| | Four senders into 1 Gbit/s | CPU for 25 s, both ends and the link | One sender into 10 Mbit/s at 215 ms | Blocks, p50, leaving a 100 Mbit/s uplink that bulk data fills |
|---|---|---|---|---|
| QUIC alone | 28 Mbit/s | 7 s | 4 Mbit/s | 163 ms, at 24 Mbit/s |
| TCP with BBR, governed (until `884930b`) | 626 | 21 | 8 | 162 ms, at 53 |
| Parallel QUIC connections, ungoverned: 16 a sender | 420 | 37 | 10, with 8 | 829 ms, at 91, with 8 a sender |
| the same, 32 a sender | 741 | 60 | | |
| **Datagrams beside the connection** (`02517d9`) | **877** | 41 | 9.4 | 200 ms, at 84 |

- **Another congestion controller.** quic-go has no way to plug one in, and the one that 0.67 adds is for ECN. A fork that allows it exists, untagged and four releases behind.
  It would have been the least code, but we would have taken the node's security fixes from it. Not built.
- **Parallel connections** were measured as independent senders, which bounds what a real version could do, and not built further. They need a number that grows with
  distance and with the root of the loss. Every one is a handshake and a receive window that a hostile peer can ask for too, so they need a budget, which the liars
  around a victim would use up before its one honest peer. And 32 connections take 32 shares of a congested link, unless they are governed as well.
- **Datagrams** add no connection, and hold only what is in flight. It is more of our own code than we like, about 1,000 lines with the governor, but QUIC still does the hard parts:
  it carries the key, the polls and the last repair of a piece, validates the address, and measures the round trip. The policies see nothing of it.

We kept the datagrams and removed the TCP detour, although that took half the CPU and held blocks up a little less. One mechanism that every node has, and that every
test exercises, was worth more than two. It also made needless the [reconnecting to archives](catch-up.md), and `catchup-genesis` with loss is now faster than it was without.

## Fairness

The connection's own stream goes on at Reno's pace whatever happens, so a node always has its one share. The governor limits the two together, and only datagrams obey it.
It is a window spread over the present round trip, where the TCP detour's was a rate: a queue then slows the sender before any review.

Two detours beside two plain connections, with no random loss:

| Link and queue | Plain / detours, Mbit/s | |
|---|---|---|
| 20 Mbit/s; 300 ms (at 30 ms), 50 ms, 20 ms | 9.9 / 9.3, 8.4 / 10.7, 8.8 / 9.9 | fair at the first try |
| 100 Mbit/s; 5 ms. Two of four plain connections get 23 | **3.1** / 70 | `884930b`: loss counted above 1% |
| | 28 / 44 | above 0.3%, and the window held down after overflows; but a path that loses 1% fell to 5.6 of 10 |
| | 22 / 52 | `95d2ac2`: and the path's own loss judged on 24 losses, without those that the detour caused. That path gets 9.0 |
| | 14 / 53 | `02517d9`, in a shorter run |
| 20 Mbit/s; 5 ms. Two of four plain connections get 4.6 | 2.8 / 14.7 | `95d2ac2` |

A queue of 5 ms shows no delay, so there the governor has only losses to go by, and it remains somewhat greedy. Reno itself leaves half of such a link idle.

## Against the simulator

`tessel-lab calibrate --downloads --rounds 20`: Mbit/s over the first 40 s, real QUIC on emulated links and simulated, both with the node's governor.

| Path | Real | Simulated |
|---|---|---|
| 10 Mbit/s, 90 ms | 9.33 | 9.41 |
| 10 Mbit/s, 325 ms | 8.87 | 9.31 |
| 10 Mbit/s, 215 ms, 1% loss | 7.38 | 8.47 |
| 10 Mbit/s, 90 ms, 3% loss | 7.77 | 8.26 |
| 100 Mbit/s, 90 ms, four senders | 93.5 | 95.3 |

At `95d2ac2`, with nothing fitted. The simulator is 1 to 5% too kind at the reference loss, and up to 15% at more. It has no stalls, which matter more (below).

## Wrong guesses

- **"With the link full, the row is met."** Seed 32 downloaded at the path's rate and still never arrived. Within eight blocks of the tip the relay began to take chunks again,
  which go first and at Reno's pace, so the node hung there. A node with next to no suppliers now takes chunks only for the block after its head.
- **"The simulator agrees on the transport, so real nodes will meet the row."** Two runs of 83 processes, side by side on 24 cores, both missed it. On a crowded machine every process
  stalls for half a second at each block. The governor took that for a queue, and spent the rest of the interval climbing back: 0.85 MB/s, where the row needs 1.02.
  Since `db42aaf` the window returns at once to the last that made no queue. In the governor's model of such a peer that is 80% of the link, where it was 38. On the crowded
  machine it is 0.93 MB/s, since a stalled process sends nothing; with cores to spare it was 1.13 all along.
- **"Live messages will starve the polls."** We wrote a timer that raised their priority, and its test passed without it: the live lane's writer leaves gaps. It is gone.
- **"Bulk data must stop while a block leaves."** It had for TCP. That is up to 400 ms in two seconds, and a node on a 10 Mbit/s path needs 86% of it. So 1.5 MB/s goes on.
  We did not run the row with a full stop.

## Limits

- A path that loses more than about 10% by chance looks congested, and gets Reno's rate. So does one whose round trip stays 25 ms, or a quarter, above the least that the connection has seen.
- A receiver can hide a queue by delaying its first acknowledgements, and can fake chance losses. It cannot hide real ones, so the most that it gains is to fill the sender's uplink to about 10% loss.
- Datagrams are sent one system call each, and cost about twice the CPU of TCP.
- A host with several addresses that listens on all of them may send datagrams from another than its connection uses. If a NAT drops them, it gets Reno's rate.
- Nodes that have only TCP get no detour, and are fast on such paths only with BBR.
