# What a block costs one node

All figures are from one machine, seed 1. **Quiet** is an idle 32-core EPYC without AVX-512. **Shared** is a Xeon with AVX-512 turned off for the hashing, which others kept
at a load of 15 to 100: the same build gave 170 and 215 ms there minutes apart, so only large differences mean anything. Both are virtual machines, where waking a thread is dear.
The comparison of the builds before and after is in `d759740e:results/state.md`.

## The problem

A node may use 150 ms of CPU a block, and used 174 to 207. Under 20,000 queries a second its blocks took 16 ms longer. And decoding and applying a block are in every node's lag.

## The benchmark flattered

Those figures had three connections on bare loopback, where a block arrives as a few large bursts. On a wire it is a thousand packets a tenth of a millisecond apart, from dozens of peers,
and the node sends as many. The lab's emulator would not show that either: it runs inside the node and delivers in bursts. So [`bench/onenode`](../bench/README.md) puts the unchanged
`tessel node` among 55 neighbours that do the emulating, and feeds it packet by packet. The first profile (shared, 24 neighbours, 6217170) had the network costing more than the state:

| ms a block | state | collector | coding | QUIC and lanes | socket calls | Go's scheduler | its monitor thread | all |
|---|---|---|---|---|---|---|---|---|
| before | 161 | 19 | 7 | 54 | 46 | 99 | 61 | 460 |
| with most of what follows (about 1b8ebce) | 98 | 8 | 4 | 30 | 24 | 66 | 4 | 244 |

A profiler attached to the process makes every thread switch dearer, which I found out only afterwards: the second build, profiled by core, had 29 in the scheduler and 183 in all.

## Packets: fewer wake-ups

One packet woke the poller, the reader, its connection, the lane's reader and the sender of the acknowledgement, and each of those woke an idle thread to look for work.
Go's poller also wakes for every packet that has *left*, and each system call after a pause wakes the monitor thread, which then polls every 20 µs.

On Linux the socket is now outside Go's poller, and uses raw calls. While packets come thick it is read only at ticks, as a network card holds back interrupts.

| quiet, 678f411, 55 neighbours, one run of 14 blocks each, two at a time | copies sent | CPU a block |
|---|---|---|
| raw calls, no ticks | 0.67 | 256 ms |
| **a tick of 1 ms** | 0.79 | 230 |
| 2 ms | 1.47, 1.20 | 245, 251 |
| 4 ms | 1.64 | 248 |

The relay gave the node a different share in each run, which blurs this. Longer ticks may save a little more, but a tick adds half its length at every hop, and lag is the main job.
Headers, small blocks and links above 500 Mbit/s are never held. The lab's emulated sockets have no ticks; they deliver in bursts of the same length.

*Not kept:* one thread for everything. `GOMAXPROCS=1` gave 154 ms where the default gave 170 to 215 (shared), and 87 ms to apply a block. Narrowing only while relaying might keep most of that gain,
but one slow call would then hold up every chunk, and it would still not reach the limit. *Not tried:* a fork of quic-go that acknowledges less often and paces in larger bursts,
or TCP, which [halves the cost for a tenth more lag](transport.md).

## The state: fewer reads and hashes

| step | why | result |
|---|---|---|
| A patch at the tip takes in the earlier ones | a bucket was up to five reads from the page cache, each a string of cache misses in the kernel; now two. A hot key's patch never grows, so no more is written | with the next: the store alone 19.7 → 16.7 ms and 101 → 87 ms of CPU, 11.0 → 8.8 MB written (shared, AVX-512, 20 blocks) |
| A page in memory keeps the hashes of its quarters | 6 hashes for a changed page, not 15, for an eighth more memory | |
| Proofs use those, and a bucket's stored groups | | 48 → 30 µs |
| Huge pages for the heap | the tree is visited at random | 269 against 245 to 251 ms of CPU, with fewer copies sent (quiet, one run) |
| 80 writes a task, not 160 | the last task leaves three cores idle | 18.8 → 17.6 ms; 40 gave 18.1 and 20 gave 19.0 (shared, alternated block by block) |
| Cleaning on one core | it has a second and a half, and queries need the rest | not measured apart |

Replay keeps its chains of patches: it is limited by writing, and reads neighbours together. Touching a page's quarters early, and not hinting reads to the kernel, changed nothing.

What is left is flat (quiet): reads 23 ms, walking and copying pages 25, buckets 17, hashing 15, cleaning 13, the collector 10, writing 4. The cores are idle while a block downloads,
and half of its diff has by then arrived in clear. Reading those buckets early might save 3 ms of lag, but means guessing where a write starts in a chunk; it was not built.

## Coding

The code is a polynomial, so Lagrange's formula gives any chunk from any 64 with no matrix to invert. A node now works out only the chunks that it lacks and keeps the hashes of the others;
the signed root vouches for the result as before. Decoding, the source's encoding and the two payload hashes share up to four cores. In a loop (shared): decoding 2.4 → 1.3 ms,
a relay's encoding 3.9 → 1.9, the source's 3.9 → 1.9. Checking a diff for repeated keys no longer builds a map of strings.

## Queries

Half of a query's cost was `net/http`. A small plain POST is now answered without it, and anything else passes the whole connection to it, so the new code refuses nothing.
A fuzz test holds the two to the same reading of whatever it takes. In the profile HTTP and its system calls went from 50 to 23 µs a query. The rest is the state (16), JSON (10) and waking threads.

That alone cannot keep a block's time still: the queries take more than a core of four, and Go has no priorities. So beyond the first 16, queries wait while a block is applied.

| shared, 24 neighbours, 12 blocks, two runs each | block's median, idle → loaded | queries' p99 |
|---|---|---|
| sharing the cores | 19.6 → 31.2, 22.1 → 24.9 ms | 4.5, 5.2 ms |
| **waiting, for up to 25 ms** | 22.0 → 22.9, 20.1 → 26.1 ms | 8.2, 9.0 ms |

The two limits pull against each other: a wait of 20 ms in every 2 s is exactly the hundredth of queries that p99 forgives. On the quiet machine a block outlasted the wait, and its end then met the whole backlog
(31.0 → 36.6 ms, against 30.7 → 40.1 when sharing). So a block that is expected to be slow shares the cores at first, and has them to itself for its last 20 ms.
With that the block's median did not move on the quiet machine, where it had risen by 24 to 53 ms, and moved by 1 to 6 on the shared one. The queries' p99 is 9 to 29 ms and misses its 10.
Without the wait it would probably be met, and the lag would move; we chose the lag.

## Where it stood

A block's CPU fell by a third, and is still 230 to 350 ms against a limit of 150. About 100 is the state, and most of the rest is QUIC and the threads that it wakes for a few thousand packets.
Meeting the limit with 55 connections needs a cheaper transport as well as a cheaper state.
Later, [a block was applied in parts](block-in-parts.md), which also freed the queries, and chunks [left QUIC](chunks-in-datagrams.md).

## Wrong guesses

- **That the state was the larger half.** It was, on loopback.
- **That ticks would save most of the acknowledgements.** Senders pace their packets and share the link, so a tick holds only a few from each, and a block still took 670 sends.
- **That 30% fewer hashes and 40% fewer reads, on paper, would take a third off a block.** They took a sixth. And a node is still relaying a block while it applies it.
- **That running only as many tasks as cores would leave threads to the network for free.** Two pairs of short runs showed less CPU (170 against 200 ms), which was within the noise,
  and I kept it. The comparison on the quiet machine then showed no gain in a block's time. Alternated block by block in one node, the limit took 40.7 ms against 35.3, and it is gone.
- **That memory which is allocated and never used stays untouched.** Go clears a whole allocation if it starts in used memory, and asking for huge pages made empty nodes hold 350 MB, until f8b5378.
- The first neighbours shared one thread for all links, and fell so far behind that no block arrived. Then queries sent from the neighbours' process showed a p99 of 65 ms, with or without the wait.
