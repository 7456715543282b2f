# One reader for the sockets and the timers

**Decision.** One goroutine reads both UDP sockets and fires the policies' timers (`udp.Reader`), and a batch of datagrams shares two turns, where each had its own.
QUIC's packets reach quic-go through a queue. While that is full their socket is left unread, so a flood at the listening port holds up neither the other socket nor the timers. **The limits on CPU are still missed.**

## The problem

A block of the brief's chain should take a node 115 ms of CPU, and one at the peak 80. [The last look](cheaper-packets.md#a-second-look-on-a-cold-state) found no large line, and changed nothing.
At a tick, each socket's reader and the clock woke a thread of its own, and those then waited for one lock.

## What it gained

Real nodes on sockets, alternately, on a 32-core machine that ran only these and the cold peak. "Before" is the commit just before "Read both sockets and fire the timers on one goroutine".
The third pair and the second "after" lost about 30 s of CPU to the machine's host. The relay gives the node another share in each run, so the copies that it sent are given too.

| | Before | After |
|---|---|---|
| *Every 2 s: warm, 4 cores, 24 neighbours, 25 blocks* | | |
| CPU a block, ms | 181, 157, 168 | 157, 165, 159 |
| Copies sent | 0.7, 0.9, 0.8 | 1.2, 1.7, 1.7 |
| Thread switches a block | 1,317, 1,317, 1,337 | 1,030, 1,083, 1,033 |
| Lag: median; worst, ms | 276, 266, 264; 301, 280, 274 | 280, 273, 266; 282, 306, 302 |
| *The peak: cold, 3 GB, 8 cores, 12 neighbours, 150 blocks* | | |
| CPU a block, ms | 135, 124, 132 | 123, 128, 127 |
| Copies sent | 0.8, 0.8, 0.9 | 0.4, 0.5, 0.9 |
| Thread switches a block | 568, 558, 578 | 527, 537, 547 |
| Median lag, ms | 151, 136, 139 | 151, 158, 143 |

So a fifth of the switches are gone on the brief's chain. The CPU is within the spread, though there the node sent nearly twice as much; by a profile, a copy costs 4 to 5 ms.

The lag was a little higher in these runs, and most where the node sent least, as one does that is far down the tree. So four more pairs ran with a block every 300 ms at 1 Gbit/s, eight neighbours and the node on three cores of a busy machine, where routes vary less.
The median lag was 113, 118, 110 and 112 ms before, and 112, 114, 118 and 113 after. The CPU was 88, 92, 84 and 74 ms before, and 80, 75, 76 and 81 after.

## The budget

By `perf record`, with the kernel. One run of each, side by side on three cores of a machine at a load of 30, with 20 neighbours. The second is of the reader alone.

| ms a block, every 2 s | Before | One reader | And ticks of 2 ms | Bound |
|---|---|---|---|---|
| Go's scheduler and its monitor | 33.7 | 24.3 | 30.6 | 0 |
| Packets in the kernel: out, with their delivery on loopback; in | 11.3; 4.5 | 9.4; 3.1 | 11.4; 3.0 | 1.5 |
| The transport with QUIC; AES; timers | 29.5; 2.9; 2.5 | 27.2; 2.7; 1.4 | 28.3; 2.7; 1.7 | 0.5 |
| The relay; other policies | 7.6; 6.0 | 8.2; 5.2 | 8.7; 5.4 | 0 |
| Go's collector | 3.5 | 3.3 | 3.4 | 0 |
| Coding, hashing, saving, the scrub and the rest | 22 | 25 | 21 | 2.1 |
| **Outside the state** | **123** | **109** | **116** | 4 |
| The state | 80 | 83 | 86 | 22 |

Two small changes came later, and were not timed by themselves. A read now keeps its headers and its senders' addresses, which had 2.7 ms in that profile. The build's name is parsed once, and not for each report, which had 0.7.

## What stands in the way

The reader wakes about 370 times a block:

| Woken by | | |
|---|---|---|
| A tick, with pieces of chunks; with small packets; with nothing | 85; 22; 46 | the last end a burst |
| A piece, before the ticks begin | 45 | |
| A report or a control message | 68 | |
| A packet of QUIC | 25 | each wakes about two more threads |
| A timer | 60 | |

No line is a quarter of them, and ticks twice as long showed no gain. The work itself is flat: no function of ours has 1.2 ms of its own, and each wake-up presumably finds its caches cold. At the peak the same block takes 31 ms outside the state.
QUIC has about 10 ms, and over half of the threads that goroutines wake. Its messages were pings, which young connections send often, and a certificate for each block, which is more than a real chain has. Moving those to datagrams would change the protocol.

The simulator's costs stay as they are. Its 8 µs for a datagram is still about right for a busy node: at the peak, packets took 11.5 ms for about 1,500.

## A query that waits for the disk makes the process deaf

The thread that finds a request in Go's poller runs it. If it then blocks in a system call, no thread polls any socket for up to 10 ms, however many cores are idle.
In a toy server, a call of 3 ms on one connection held up another for 2.7 ms. With `go func() {}()` before the call, which wakes a thread, that was 0.14.

I took that for the cause of a cold query's p99, and built it as "Keep a thread polling the network while a query waits for the disk". It woke a thread whenever the last read had taken over 0.3 ms. **It lost, and was reverted.**

| The cold peak above, with 5,000 queries a second for 300 blocks | Without | With |
|---|---|---|
| A query at p99, ms | 7.6, 7.5, 10.2 | 7.6, 9.7, 11.0 |
| CPU a query, µs | 162, 175, 191 | 214, 196, 206 |

Reads are slow while a block is applied, and its workers then go idle and poll often enough, which is the likely reason.

One more run, on about 5 GB with a disk of 122,000 reads a second, timed 200,000 queries inside the node too. They took 0.2 ms at the median and **3.3 to 3.5 at p99**, where the caller saw 1.3 and 7.9.
The slowest had one read, of 3 ms, which presumably waited behind a block's. The other 4.5 ms pass before the node reads a request, or in the caller, and were not divided between them.
A runnable goroutine waited 1.6 to 1.8 ms at p99. The caller paces itself by Go's timers and counts from when a query was due, which can add a millisecond.

| µs a query, by `perf` on four cores | |
|---|---|
| The state: its reads in the kernel; in Go | 25; 25 |
| Sending, with the caller's receiving on loopback; receiving | 24; 6 |
| JSON | 11 |
| The rest of the server | 21 |
| Go's scheduler | 15 |

The state, the sockets and the scheduler alone are over the limit of 70.

## The table of descriptors

A node, and the benchmark of subscribers, now grow [that table](trial-of-subscribers.md#the-slow-queries-after-a-restart) when they start. In the pairs above both sides had the new benchmark.
After a restart with 1,000 subscribers, queries took 3.9, 3.2 and 5.5 ms at p99 with the old node, and 2.8, 5.2 and 4.9 with the new. The worst took 30, 5 and 34 ms, and then 3, 9 and 7.
So most of the 24 to 36 ms that had been published was the benchmark's own, or its busy machine's.
