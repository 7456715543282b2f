# The transport

*Its own connections were replaced: see [host.md](host.md).*

`internal/net/p2p` is what the policies see of the world in a real node. It is on every block's path, so it should add nothing, and it is the first thing
that a stranger reaches, so everything in it is bounded.

Figures marked *quiet* are from one otherwise idle 32-core machine, three runs each, at `8bcef16` and `4597f41` (the same transport).
Those marked *loaded* are single runs on a busy machine while the design was moving, and are good for their order of magnitude only.
Both use real sockets and the kernel's TCP in a network namespace, across a link emulated packet by packet at MTU 1500, seed 1: `go run ./lab/transports --help`.

## libp2p on the wire, but no libp2p host

The plan was an ordinary go-libp2p host with its troublesome parts turned off. Reading them changed that. Its QUIC transport fixes the receive windows and
hides stream priorities; a dial silently reuses an inbound connection and backs off for minutes; its limits exempt loopback, where all tests run; and
identify adds traffic and a peer store to bound. Each could be worked around, and together they were most of the host.

So the node takes libp2p's TLS handshake, Noise, yamux and multistream-select as libraries, and holds the connections itself. To another client it is an
ordinary libp2p peer. The cost is that GossipSub wants a host, and gets a 170-line stand-in (`lab/stock`), and that there is no hole punching or relaying.
We did not build the other way, so there are no numbers for this choice. It has since been built and measured, and [the host won](host.md).

The policies have no goroutine: whoever has an event takes a lock and a turn. That saves a hand-over for each chunk, and gives backpressure for nothing.
All turns together take 3 ms for a full block (24 nodes, loaded).

## QUIC or TCP for new blocks

Over QUIC, chunks have since moved to [datagrams beside the connection](chunks-in-datagrams.md).

24 senders each push 3 chunks every 2 s to one node on 100 Mbit/s at 90 ms. The time is until 64 have arrived; the link alone needs about 135 ms.

| p50 of 12 blocks, ms | 0.1% loss | 1% loss | |
|---|---|---|---|
| QUIC (quic-go's Reno) | 147, 149, 153 | 230, 234, 244 | quiet |
| TCP with BBR | 141, 142, 144 | 185, 192, 200 | quiet |
| TCP with Reno | 266 | 349 | loaded |

| For 80 chunks, both ends together, on loopback (`go test ./internal/net/p2p -bench Block`, loaded) | QUIC | TCP |
|---|---|---|
| CPU | 20 to 23 ms | 10 to 11 ms |

TCP with BBR is a little faster and half the CPU. But a node cannot count on BBR: it is a Linux module that most distributions do not load. Loss-based TCP,
which is what most operators would get, starts slowly again after every 2 s gap and loses a round trip. TCP also makes a header wait behind a lost packet
of history. **QUIC stays first**, and TCP asks for BBR when it is used.

This test overstates the case against loss-based TCP: its senders push 48 KiB each, more than a first window. In a whole network on many machines, where a
block comes over more connections, cubic matched QUIC's median and was only 10% worse at p99, for half the CPU ([real-processes.md](real-processes.md)).
So the choice is closer than it looks here, and would be worth reopening if CPU were the limit.

## Catch-up on a path that loses packets

The detour over TCP that this section describes has since given way to [one in datagrams](history-in-datagrams.md). TCP alone still has its governor.

Here the answer is the other way round, by a factor of twenty. Four senders, 1 Gbit/s, 90 ms:

| Mbit/s | no loss | 0.1% loss | |
|---|---|---|---|
| QUIC | 960, 876, **334** | 25, 26, 27 | quiet |
| TCP with Reno | | 21 | loaded |
| TCP with BBR, governed | 838, 840, 841 | 519, 550, 556 | quiet |
| **QUIC with a detour** | 873 (loaded, before the governor) | **631, 640, 646** | quiet |

At 26 Mbit/s, 700 GB of history takes two and a half days. The 334 was not traced. Packets dropped inside a busy host would explain it, since Reno needs minutes to win its window back;
`19ab347` has since removed one cause of those.
quic-go's congestion control cannot be replaced without forking it.

- *Dial history peers over TCP.* Simple, but the archive is often already a QUIC peer, and the policies would have to know about transports. Not built.
- *A detour*: a sender with BBR that finds QUIC slow, with no queue on the path, moves only its bulk lane to a TCP connection beside it. The policies see nothing.

The first detour did what it was built for, and **would have wrecked the main job**. Blocks sent beside four bulk streams through one 100 Mbit/s link, 0.1% loss:

| | blocks, p50 ms | bulk, Mbit/s | |
|---|---|---|---|
| No bulk data | 146 | | loaded |
| QUIC only | 163, 163, 164 | 24, 25, 24 | quiet |
| Detour, plain BBR | **2,769** | 91 | loaded |
| held to a nearly empty queue | 466 | 65 | loaded |
| and stopped while a block leaves | 149, 159, 160 | 81, 86, 85 | quiet |

BBR keeps the queue full and ignores the losses that this causes; Reno beside it backs off to nothing. Governing by delay is not enough alone, because a block
has come and gone within the round trip that it takes to notice. But a sender knows when it is about to relay, since the header goes first, and simply stops.
That protects a server's uplink. The middle rows had the bottleneck at the receiver, where the sender cannot know: a node that downloads at full speed gets
new blocks later (about the 466), but it is not at the tip anyway.

The governor had three faults on the way. Writing 64 KiB at once was itself a 50 ms queue at 10 Mbit/s, and got 4 of the 10; it now writes 2 ms at a time.
Taking the least single round trip for the empty path would have made any jittery link look queued for ever. And cutting again while the queue was already
draining left a third of the link idle in its model test.

At first only losses could start a detour. But with no loss at all, jitter often ends QUIC's slow start early and leaves it crawling, so a window that has stopped
growing now counts too. That costs nothing visible on a clean path: 337 and 344 Mbit/s of 400, against 304 and 322 for QUIC alone (loaded).

Neither the simulator nor the lab's emulated links had this detour, so their catch-up figures at 0.1% loss were what a network with no BBR got.

## What the tests and measurements found

- **go-yamux v5.1.0 loses flow-control credit** each time it grows a window. With a maximum that is not a power of two times the first, a stream stops for good.
  Lossless TCP measured 0 Mbit/s, which is how we knew. `yamux.go` keeps inside the margin, and a test hangs without that.
- **The limit on a lane's message rate throttled to 20 a second** once it had been reached, because it waited for tokens that it then did not use. The flood test caught it.
- **A firewalled node took itself for reachable.** Dialling from the listening port, as libp2p does, opens that port to the peer, whose call back then gets in.
  Dials now leave from a second port. Checked against the kernel's connection tracking.
- **Racing QUIC against TCP** was dropped on paper: each end may keep the connection that the other closes. A node with UDP blocked waits 2.5 s for its first two dials, and 0.7 s after.

## A whole node at the tip

Profile of 24 processes on emulated links, full blocks, young state (loaded): 128 ms of CPU a block, of which the state tree 30%, QUIC 20%, Go's scheduler 19%,
the link emulator 12% and coding 7%. With 0.5 GB of state and one peer it is 100 ms, 80% of it the tree. The scheduler's share is wake-ups for single packets.
Reading the socket less often would cut that, but our emulators already deliver in bursts of a millisecond, so we could not have measured the gain, and left it [until later](one-node.md).

| | Before | After | |
|---|---|---|---|
| Collector at 50%: resident at the tip, 0.5 GB of state | 268 MB | 202 MB | loaded |
| the same, young state, median of 6 | 117 MB | 96 MB | quiet |
| Two threads more than cores, on 4: block complete to answerable, median of 6 | 24.3 ms | 22.2 ms | quiet |
| the same: longest wait of an HTTP request in 8 blocks, median of 6 | 18 ms | 11 ms | quiet |

Go polls the network only when a thread runs out of work, or every 10 ms, so while the tree has every thread the chunks that a node should be passing on wait.
On the loaded machine this could not be seen at all.
