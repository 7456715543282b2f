# Halving a block's CPU, and why that failed

**The aim was half of the 160 to 190 ms that a full block takes a node with an empty state. About 3% was gained.** The cost is many small pieces of real work, and not the wake-ups that we had blamed.
The second aim was fewer hand-overs between threads, for machines whose hypervisor withholds CPU. Only one hand-over turned out to wait, and it stays.

All figures are trials of real processes on a virtual EPYC, with a block every 2 s unless they say otherwise.

## How to measure a few percent

The same build took from 82 to 137 ms a block within one hour, as the machine's other load changed. So runs in turn cannot show a small gain.
Instead the builds ran **in one network**: `tessel-lab run scenarios/tip-48.yaml --backend local --nodes 32`, on five cores, with a `--node-program` that gives each node one of them in turn. Each node's CPU came from `/proc`, over 15 or 20 blocks.
The means leave out each build's dearest node, and have a standard error of about 1 ms. Two copies of one build gave 82.7 and 81.3.

## Where the time goes

These are of `daf9f20f`, by `perf record` by core, with the kernel. Each column is one run, and the last mixes that build with the new one.
The shipped node ran under `onenode run --neighbours 30`, on two cores that a loop of idle priority kept from halting.

| ms a block | `tessel node` | A lab node, among 32 | The same among 48, **with empty blocks** |
|---|---|---|---|
| The state: passes; the sweep, tables and checkpoints | 36; 18 | 23; 22 | 0.2; 0.5 |
| Coding, hashing and signatures | 6.5 | 7.3 | 0.4 |
| Saving; the scrub of blocks | 1.4; 3.1 | 1.5; 3.0 | 0.3; 0.2 |
| Sockets, with delivery on loopback | 16 | 0.4 | 0.3 |
| The datagram transport; QUIC | 12; 2.6 | 7.4; 3.6 | 2.6; 3.0 |
| The policies: messages; timers | 4.4; 5.4 | 3.3; 4.7 | 1.2; 3.7 |
| The node's monitor | 1.9 | 2.0 | 1.6 |
| Go: the scheduler; its monitor thread; the collector | 10; 5.1; 3.6 | 12; 3.0; 3.6 | 8.0; 1.3; 0.4 |
| *The rig: emulated links; probes and meters* | | *14.5; 2.7* | *6.9; 2.0* |
| All that was sampled | 127 | 115 | 33 |
| By the process's clock | 142 | 121 | 40 |

**The rig does not inflate the figure.** Its links cost what real sockets do, so it was left alone. The state is two fifths. Outside it no function of ours has 0.5 ms of its own, and the limit is still [4 ms for all](cheaper-packets.md#the-roofline).

**A third of the cost does not depend on the block.** Beside its 900 pieces, a node with 30 peers takes in about 210 small packets a block: 90 reports, 80 bundles that are mostly offers, 20 polls and empty datagrams, and 20 of QUIC.
They come milliseconds apart, so no tick that a hop can afford would join them. Among 55 neighbours that were short of CPU the node sent 168 offers a block, against about 50 among 30 calm ones, presumably because noisy times count as news.

## What each change gained

| Change | Its line in the profile, ms a block |
|---|---|
| A diff is compared with its speculated writes in order, with no map of them all | 1.5 to 0.15. A quarter of that came after the last byte |
| The monitor lists the peers once a second and not twice, and reads less of `/proc` | 1.7 to 1.0 |

| Both together, ms a block | Before | After |
|---|---|---|
| The lab, in one network, seeds 1 to 3 | 101.7, 136.6, 122.3 | 98.4, 133.9, 118.8 |
| `tessel node` among 55, on four cores of a quiet machine, in turn | 176, 133, 131 | 127, 132, 134 |
| The same beside loops of idle priority | 176, 129, 130 | 129, 127, 135 |
| Last byte to answerable in those six, median | 5.7, 3.3, 3.1; 5.2, 2.6, 2.6 | 2.7, 3.2, 3.2; 2.3, 2.3, 2.4 |

So **the shipped node shows no gain beyond its noise.** The two runs of 176 were that machine's first, on fresh memory. Its "after" also had the reader's change below.

## What failed

Most of these are ceilings: they switch a cost off, to see whether a careful cure could be worth building. But for the first, each shared a network with unchanged nodes.

| | ms a block, with it and without |
|---|---|
| "Tick for exactly as long as a chunk is arriving", and its revert. It was switched at random from block to block in one run of `tessel node` | 166 against 165, each ±3, although the reader woke 409 times and not 451 |
| `GOMAXPROCS=1`, so that no thread spins or wakes another | 107 against 114 |
| A millisecond of timer slack, which spares Go's monitor thread 150 naps | 112 against 114 |
| `GOGC=1000` | 114 against 114, with twice the memory |
| The program's code on huge pages | 109 against 112 |
| Ticks of 4 ms | 101 against 98. The emulator then bundles less, so this says little of the product |
| A half or a quarter of the sweep's pace | 115 and 118 against 116 |
| No speculation | 86 against 93. It would put the state's whole pass after the last byte |
| No scrub of blocks | 90 against 93 |

**The wrong guess was that wake-ups are the cost.** One that finds nothing to do is cheap. The dear ones have a packet to handle, and there are as many of those as the protocol sends.
Even all of these ceilings together come to about a fifth.

A node that is behind already does less for each block. Over a reorg of 20 and the 12 blocks around it, a block took 61 ms, of which the state had 27 and Go's scheduler 4. The run just before had taken 82 at the tip. No step of the reorg stood out.

Two libraries were looked at. `klauspost/crc32` is no quicker than Go's on groups of 500 bytes. `reedsolomon` 1.14.2 uses GFNI for over ten shards only when it may start goroutines, and its AVX2 takes under 1 ms a block.

## Hand-overs on withheld cores

A build with timers ran on four cores under `bench/withhold.py 0.6`, with six neighbours and a block every 400 ms. Each row has 50 blocks.

| A wait, ms | Mean | p99 | Over 3 ms |
|---|---|---|---|
| **A packet, in its socket** | **7.3** | **29** | **58%** |
| For the policies' turn, by anyone | 0.0 | 0.0 | 0% |
| For a worker: to rebuild; to assemble | 0.3; 0.0 | 1.8; 0.1 | 0% |
| For a worker: to save; to apply | 0.3; 0.8 | 13; 15 | 2% |
| For the turn, after applying | 0.9 | 22 | 4% |

**From a packet to its forwarding there is one hand-over:** the kernel wakes the reader, which does all the rest.
From the last packet to the answer there are three more in a row between goroutines, to rebuild, to assemble, and to save and apply side by side. They cost next to nothing, since Go runs the goroutine that was woken last on the thread that woke it.
The query that then asks is one more wake-up by the kernel, which was not timed. The turn is held for 0.1 ms on average, so its holder is seldom the one that stalls. What else waits is inside the state's passes and the save.

So only the first wake-up is worth attacking. "Try racing two more threads for the sockets" has further threads wait for the same events, and the first to run reads. **It lost, and was reverted.**

| Threads that wait | 1 | 1 again | 2 | 3 |
|---|---|---|---|---|
| A packet's wait: mean; p99, ms | 7.3; 29 | 7.4; 28 | 4.9; 26 | 4.2; 29 |
| Tip lag: median; p99, ms | 182; 236 | 207; 281 | 189; 272 | 183; 254 |
| CPU a block, ms | 87 | 87 | 98 | 105 |
| Thread switches a block | 284 | 276 | 613 | 904 |

The script flatters it too: a core that it takes still serves interrupts, and one that a hypervisor takes does not.

At the peak Go's heap is not given back and faulted in again: 20 s had 2 calls of `madvise` and 300 faults. A node's fresh pages are those of the page cache, at 8 MB a block.

## A query

At 5,000 a second, a query whose bytes are cached wakes Go's monitor thread with its first system call, and that thread then naps and sleeps again.
"Try answering a cached query without waking Go's monitor thread" makes the three calls raw. In three pairs of runs of 8 s, a query took **89, 105 and 81 µs against 133, 140 and 127**, and one thread switch against 2.6.

It was reverted all the same, as it needs more than was built:

- While that thread sleeps, nothing polls the sockets beside a request that runs long. Heavy work, and a caller whose next request is always there, must wake it.
- A read with `RWF_NOWAIT` may still block. If it is raw, the next collection stops the whole node until it returns.
- The race detector takes an ordinary read for synchronization, and tests may rely on that.

A cold query waits for the disk, which wakes the thread anyway. So this would not bring that within its limit of 70 µs.

## What stands in the way

Half of 121 ms is 60. The state takes 45 in its present format, and a node with empty blocks 40 (of which the rig has 9). **So those two alone are over the aim.**
It needs a new format for the state, and a protocol with fewer reports, offers and pings. The second changes how soon a loss is repaired and a route is moved, and was not tried.
