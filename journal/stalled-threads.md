# A block that waits for no one thread

**Decision.** While the state's threads lose their cores, a block's tasks are raced: an idle runner repeats a late task, and reads are left to the disk for whichever runner is free.
The depth of reads goes by the quickest batches, and a sweep that lags runs beside blocks. No format has changed. **The CPU of a block has not fallen, and in [longer runs](#longer-runs) a cold node of 6 GB still lost the pace with half of its CPU withheld.**

## The problem

On [a hundred machines](proof-on-many-machines.md#the-peak-on-100-machines) the slowest 1% of blocks waited 400 to 1,000 ms for their roots, where the hypervisor withheld 40 to 60% of the CPU.
A cold node with half of its CPU withheld fell seconds behind, while it used a quarter of what was left: [B5603](bugs/B5603-a-cold-node-falls-behind-the-peak.md).

## Method

A real node had 8 cores, five neighbours and a full block every 100 ms, on [the rig of the earlier page](withheld-cores.md#the-rig). Every root was checked.
*Empty* begins at 10 MB, and *warm* at 330 MB; both were in a file system in memory. *Cold* is 1.8 GB on the disk with a share of 96 MB, read past the page cache.
Times are ms from a block's last byte to its answers, as median/p99. **All but [the longer runs](#longer-runs) are trials of 15 to 25 s.** Each change was a switch in one build, which also timed the state's steps.

With 69% withheld, a core runs for 8 ms and is then away for 17. So each wake-up of a thread costs 7 ms on average, and a join of eight threads about 20. Each millisecond on a single thread costs 3.

## Where the time went

These are means on the empty state with 69% withheld, in two or three rounds on a quiet machine of 32 cores. "Before" is `daf9f20f`.

| ms a block | Before | With the sweep's rule | And raced | The limit |
|---|---|---|---|---|
| Waiting for the sweep | 9 to 14 | 0 to 1 | 0 | 0 |
| Passes, about two a block | 62 to 64 | 63 to 68 | 43 to 50 | 18 |
| CPU of the whole node | 76 to 85 | 76 to 80 | 81 to 94 | |

The limit is 44 ms of tasks on 2.5 cores. The rig ties threads to cores, so eight runners meet on about five, which makes it 27. Rounds on fresh memory are left out here, and come below.

## What each change gains

On the quiet machine, three nodes ran side by side, one of them cold. **Bold runs were the first on that machine's memory,** whose pages its host had yet to supply.

| | Empty, 69% | Warm, 69% | Cold, 69% | Cold, 50% |
|---|---|---|---|---|
| Before | 70/209, 74/208, **2,411/5,226** | 96/196, 92/354, **437/2,899** | lost | p99 3,451 to 5,023, in an earlier trial |
| The rules for depth and sweep; no fork to hash a block's writes; joins that count jobs | 64/162, 58/103, 55/133 | 75/197, 77/172, 88/181 | 1,664/3,683 | 92/160 |
| And tasks are raced | | | 1,412/2,497 | |
| And reads are left to the disk, six batches ahead | 26/92, 37/122, **94/910** | 50/153, 50/153, **297/974** | 510/1,200, **2,353/3,452** | 53/122 |
| And a cold task is late after 9 ms, not 3 | | | 165/659, 212/415 | 61/103 |
| And three batches ahead | | | 147/288 | |
| The last but one, with the value log written every 64 kB | 34/132, 33/101 | | 1,540/3,040 | |

A state in the page cache has no reads to leave, so its fourth row is the gain of racing alone. It halves the median, and gains little at p99.
The earlier trial had the first two rules apart, cold with 50% withheld: p99 was 556 and 659 with the depth's, and 181 and 231 with both.
On the shared machine, whose disk is slower, the last code held the cold peak with 69% withheld only at 679/1,206.

**Why a late cold task must wait longer.** With 14 batches in the disk's queue, a healthy one takes 10 ms. Every task at the end of a pass then looked late, and its repeat made the queue longer.

### Fresh pages

A warm state writes about 1,500 pages of the page cache a block. The runs on fresh memory took 40 ms more CPU, which I take for about 20 µs a page. Only one thread at a time can append to a file, so the sweep then falls behind, and blocks wait for it.
A busy loop of that length in each write stood for this, on the empty state with 69% withheld. The shared machine's load changed between the runs, so only neighbours in the table compare.

| | Without | With |
|---|---|---|
| A starved sweep goes at half its least pace | 112/2,798; 132/2,865 | 87/1,729; 123/695 |
| It writes 2 MB at a time | 87/1,729; 179/1,089; 112/2,798 | 123/695; 162/700; 132/2,865 |
| A block's values are written beside its race: ms a block in that write | 27 | 12 |

Those three ease this case, and do not hold it: a later run with all of them took 806/2,941.

## How a loser is kept harmless

An attempt is a pass of its own over one subtree, so it shares no list with the real pass. The caller joins the winners' work. A loser may go on for any time, beside later blocks, collections and checkpoints.
So a race pins the old tree and its files, every collection takes its memory for live, and `Close` waits for it. An earlier trial made collections wait for losers, which is one more wait for a stalled thread, and did not keep the files.

The first version freed the stored nodes that the pass had loaded above its tasks. The test of power cuts crashed on that at once, since it poisons freed memory.
Reads that are left to the disk have queues of their own. With one pool, every runner could wait for a queue that only a runner can give back.

## What did not work

| | |
|---|---|
| Waking runners through a futex, since Go wakes idle threads in a chain ("Try waking runners through a futex") | 41/145 against 35/125, and 30/185 with `GOMAXPROCS=20`. A plain system call keeps its processor, and the thread still waits for its core |
| Twelve runners, also with `GOMAXPROCS=20` | cold, 69%: still lost, while a task was late after 3 ms. Passes took as long, and more of that in `io_submit`. The disk's queue holds 256 requests |
| Leaving reads to the disk on a calm node, with two or three runners | 30/40, 34/52, 29/38 and 40/60 at 101 to 124 ms of CPU, against 22/33 and 28/38 at 101 and 118. With eight runners it took 196 ms of CPU |
| "Try making nothing due while a starved sweep is behind" | 3,661/6,476 against 791/5,931. Writes grow dearer faster than the sweep is spared, as in [B3810](bugs/B3810-starved-sweep.md) |
| Repeating a task at once, not after 1 ms | 38/127 against 32/125, with a few more attempts |

I had guessed that the chain of wake-ups was the largest wait, and that more threads would feed the disk. Neither was so.

## Costs

Racing takes about 6% more CPU while it is on, and 14% in one run beside eight busy loops, where it gained little: 8/28 against 11/27. It needs scratch memory for up to a dozen more workers, of 1 or 2 MB each, and two buffers of 2 MB.
A backlog is applied block by block while it is on. A warm backlog that fills all cores may turn it on. It ran at 340,000 to 556,000 writes a second against 291,000 to 346,000. On three cores it was 170,000 and 220,000 against 196,000 and 214,000.

## Longer runs

**They do not confirm the cold trials.** They are of `bench/peak.sh` at `856f92e6`, whose state has 6 GB and whose node has 12 neighbours. That commit still had [B5891](bugs/B5891-races-rewrote-the-sweeps-pages.md), which racing had brought, and they have not been repeated without it.
The machines' own hosts withheld CPU too, by very different amounts, so few rows compare.

| | Blocks answered | All cores waited for the host, s | Tip lag: median/p99, s |
|---|---|---|---|
| Cold, nothing withheld, no queries | 198 of 200 | with the next | 0.15/0.18 |
| Then with 5,000 queries a second | 5,996 of 6,000 | 1,549 | 0.15/7.7 |
| The release, likewise, on the other machine | 198 of 200; 883 of 900 | 303 | 0.13/0.17; 0.17/3.7 |
| Cold, 50% withheld | 1,308 of 1,500 | 301 | 6.7/13.1 |
| The same, with a warm node beside it | 2,224 of 2,400 | 856 | 18.2/23.7 |
| The release, twice | 169 and 213 of 300 | 33; at most 37 | 6.5/11.2; 7.1/9.7 |
| Cold, 69% withheld | 650 of 900 | 34 | 10.8/21.4 |
| The same, with a warm node beside it | 406 of 3,600 | 1,626 | 23.7/29.9 |
| The release | 161 of 300 | at most 37 | 6.7/10.1 |
| Warm, 69% withheld | 599 of 600 | 3 | 0.18/0.30, of which 48/138 ms after the last byte |
| The same, beside a cold node | 3,031 of 3,600 | 1,626 | 0.45/13.2 |
| The release, beside a cold node | 2,397 of 2,400 | 856 | 3.0/8.6 |

The cold run with 69% withheld lost the pace on a fairly calm host, so the host does not explain it all. This state is three times the trials', has a cgroup, and reads 33 MB a block. I did not trace which of those matters.
With 50% withheld the new code applied about nine blocks a second, and the release six or seven.

In the ten minutes the process that sends the queries ended with an error, whose text was not kept. So that run has no figures for queries, and **a failed check of an answer is not ruled out**. A broken connection, or a refused request for a proof, ends it too.
Two later trials, without B5891, had a cold state of about 0.5 GB beside busy loops, and raced passes. A fifth of the answers were checked, of about 11,000 and 140,000, and all were right.
In the first the node fell behind and refused a proof, which would have ended the caller. So that is the likely cause, and the caller now counts such a refusal.
The node's memory was at most 911 MB, of 1,252. The tree of 300 GB was not run, since the machine had only 80 GB free, and `fio` was not installed.

## What stands in the way

- **The disk, for a cold node.** Its passes take 37 to 50 ms with nothing withheld, and the sweep reads and writes about 20 MB a block, by calculation. With 69% withheld they share the disk, and passes take 87 ms of each 100. So a slightly slower disk loses the pace.
- **What one thread must do.** Hashing the writes, the history and the flushes take 2 to 3 ms, which become 7 on average and 25 or more at p99. Each of Go's collections stops the world for about 30 ms, once in twelve blocks.
- **CPU is flat.** By `perf`, a warm block's 99 ms have 14 of reads from the page cache, 6 of checksums, 12 of hashing, about 10 of describing it, 14 of the sweep and 9 of thread switches; the sweep's share includes some of the others.
  A cold block's 131 have 28 in `io_submit`. Half or a quarter of the sweep's pace moves its cost to the passes, and checking only the touched groups [hid damage](cheaper-state.md). Reaching 80 needs fewer reads and hashes, and so another format.
