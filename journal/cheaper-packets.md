# What a block costs outside the state

**Decision.** The node's clock, its sockets and the lab's links wait on a timerfd (`internal/util/alarm`), at shared ticks of 1 ms, and not on Go's timers.

All figures are trials with seed 1, on a virtual EPYC that others kept at a load of 30 to 50. Like runs differ by up to a fifth. Parts are from `perf record` by core, over ten full blocks.
*Lab* is `tessel-lab run scenarios/tip-48.yaml --backend local --nodes 24 --blocks 16 --warmup 20s` on 8 shared cores. *Sockets* is `onenode run --neighbours 12` on 4 cores and 0.4 GB of state.

## The problem

A lab node took 94 ms a block outside the state, and a node on sockets 79 to 102. A block's packets are spread over a quarter of a second, so the node wakes hundreds of times to do a few microseconds' work.
This is the CPU of one wait, in a loop that does nothing else (two runs):

| | For 1 ms, µs | For 4.5 ms, µs | Thread switches |
|---|---|---|---|
| A timer of Go's, and then an ordinary system call | 120, 146 | 218, 286 | 4 to 8 |
| A timer of Go's | 87, 95 | 154, 170 | 2.5 to 3.9 |
| **A timerfd in Go's poller** | 40, 48 | 50, 66 | 1.0 |
| A raw sleep, which keeps one of Go's processors | 39, 46 | 62, 68 | 1.2 to 1.7 |

## The roofline

| ms a block | Limit | Lab, before | Lab, after |
|---|---|---|---|
| Hashing and coding | 1.7 | 6.1 | 4.5 to 5.0 |
| 1,900 packets through the kernel, or the emulator | 1.5 | 17 | 12 to 15 |
| Encryption, the transports and the policies | 0.5 | 21 | 15 to 20 |
| Saving | 0.4 | 1.7 | 1.4, in memory |
| Go's scheduler and monitor thread | | 35 | 15 to 18 |
| The collector, the scrub of blocks, the lab's queries and the rest | | 12 | 10 to 11 |
| All | 4 | 94 | 58 to 71 |

The limit is arithmetic for work done back to back, with warm caches and free policies. A relay cannot wait for that: at a tick of 1 ms, 250 wake-ups add 11 ms.
So a node that adds at most a tick to a hop needs about 15 ms here, and **it still takes four times that**. What is left is flat, and presumably runs on cold caches.
A profile at the peak, where the node seldom sleeps, had the scheduler at 5 to 7% and the state's workers at 58%.

## What each change gained

| Change | Result |
|---|---|
| The clock on a timerfd | sockets, alternately: 64 and 75 ms outside the state, with 1.03 and 1.25 copies sent, against 79 and 94 with 1.86 and 0.89. The relay gave the node a different share in each run, which blurs this |
| With it, the emulator on the reader's goroutine, with raw calls | lab, with the state: 165 and 170 ms fell to 121 and 122. One node's 66,000 thread switches fell to 27,000. These runs were not alternated |
| Joining a block without a map, and sending a chunk without a copy | about 1 ms and 1.2 MB of garbage a block, by the profiles before it |
| Fewer allocations and yields for each packet | lab, alternately: 103 and 119 ms against 108 and 111, so nothing that could be measured |
| The heap at the tip grows by its own size, not twice that | lab, alternately: at most 165 and 166 MB resident against 200 and 200, for 1 ms more in the collector |

The lab's p99 of lag was 323 to 339 ms before and after, but for one run of each in which saves were slow (551 and 1,546). Of a lab node's 74 MB of live heap at the start, about 45 were the state's, mostly buffers, and 19 the relay's window.

On sockets the median lag was 289 and 316 ms with the timerfd, and 274, 290 and 301 without. Routes differ in each run, so a small loss is neither shown nor ruled out.

The emulator also had a fault. Between two hosts it timed a packet from when the process read it, so a wait for a core lengthened the path. It now takes the kernel's stamp.

## Not kept, and not tried

- **A raw sleep** was expected to halve a wake-up's cost, by sparing the poller's second thread. The poller wakes no second thread.
- **GRO** could save part of the 3 ms in `recvmmsg`, but quic-go lends buffers of one packet.
- Small blocks, an idle node and a reorg were not profiled.

## A second look, on a cold state

The aim was 6 ms a block outside the state, and 115 for the whole node with a block every 2 s. **Both are missed, and nothing was changed.** No cause that was found is worth more than 3% of a block.

These are single runs of `bench/peak.sh`, on 8 cores of a virtual Zen 5 that nothing else used. The node had 12 neighbours, and its packets came one by one. The lines are from `perf record` by core.

| ms a block | Every 2 s, on 100 Mbit/s | The peak |
|---|---|---|
| Go's scheduler, as sampled | 23 | 5.5 |
| On the process's clock but in no sample, presumably waking an idle core | 47 | 8 |
| The transport, AES and timers | 17 | 4.3 |
| Packets in the kernel, with their delivery on loopback | 9.5 | 3.4 |
| The relay, the stages and the rest | 9 | 3 |
| Coding, hashing, joining and saving the block | 7.7 | 6.9 |
| Go's collector; the scrub of blocks | 6.4; 4 | 1.1; 0.3 |
| The state | 122 | 91 |
| All, by the process's clock | 246 | 123 |

So a thread's switch costs 25 to 50 µs there, and the count is the thing to cut. It was taken from the stack of every switch, in other runs.

| Switches a block | Every 2 s | The peak | Their cause |
|---|---|---|---|
| The poller | 400 | 105 | 265 are ticks while a block arrives or leaves, 80 are other packets, and 60 the clock |
| Naps of Go's monitor thread | 360 | 155 | blocking system calls, which are nearly all the state's. Each burst of them wakes it for a dozen naps |
| Idle threads that are woken, or nap before they steal work | 480 | 110 | mostly the state's workers, once for each part of a block |
| Waits for the disk | 120 | 85 | |

| Idea | What it would gain | Why not |
|---|---|---|
| One goroutine for both sockets | 80 switches, or about 3 ms. That is one pair of runs, with a single socket standing in for it | QUIC's packets would need a hand-off, and a catch-up would lose its second reader |
| A millisecond of timer slack for the monitor thread | 250 switches in two pairs of runs. The CPU was 124 and 147 ms against 141 and 130, so no gain was shown | It needs a privilege, and delays taking a processor back from a blocked call |
| The reader fires the clock's timers | at most 60 switches | Other timers would be later |
| No allocations in reading and sending | at most 2.6 ms, by the profile | It moves the calls' arguments into the socket, for 1% |
| Pings and addresses in datagrams | about 6 ms, by the profile, soon after connecting | It changes the protocol |
| Fewer passes over the state while a block is slow to arrive | perhaps 15 ms | Not tried |

A tick completes less than one chunk on such a link, so the 265 cannot be cut without holding chunks back. They alone cost more than the 6 ms.

**A wrong guess:** that hand-offs between the network's goroutines were the cost. They are about 60 a block. `perf record -p` misleads here, as it charged the scheduler 69 ms: it restarts its timer at every switch.

## The simulator's costs

"Give the simulator the node's present costs" charges 8 µs for a datagram (from 20), 6 for a write (7) and a fifth of that to undo it, 3 ms to code a MiB (4), and three fsyncs of 1 ms (two of 2).
**It was reverted**, since 4 of 468 jobs failed. Putting one cost back made each pass, and the causes were not traced further:

| Test | Fails with | Passes with |
|---|---|---|
| `TestHistoryYieldsToTheTip` | 870 ms a block beside history | a datagram at 20 µs |
| `TestANodeWithoutDatagramsMeasuresItsLinkToo` | 8 and 2 Mbit/s taken for 11.5 and 3.5 | the same |
| fetch's `backlog_test.go`, among thin uplinks | 3 answers on their way taken for overdue | the same |
| `tessel-lab swarm --stream --seed 33000488 --seeds 1` | a node is not live at the end | two fsyncs |

The old cost holds every uplink to about 560 Mbit/s. So the first three may be faults that only a sender on a whole gigabit shows, as a real one could.
