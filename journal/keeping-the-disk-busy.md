# Keeping the disk busy with blocks, and upkeep out of their way

This is the fourth round of speed work on [the swept store](swept-state.md). It changes no format. A cold block now takes about as long as the disk needs for its reads.
Its CPU and its writing still miss their limits, and [the layout is why](#what-stands-in-the-way).

All figures are real, and of the store alone unless they say otherwise. The state has 6 GB of keys and values, with the share of memory that 300 GB gets on 16, on eight cores of a virtual Zen 5.
A *trial* is one run with seed 1 on a machine that eight others kept at a load of 30 to 70, while nothing else was meant to use the disk. That gave 67,000 to 90,000 reads of a bucket's size a second, from one minute to the next.
Trust a trial's counts, and not its times below a fifth. Wherever two builds ran the same blocks, their roots were equal.

## The problem

A cold node lost the peak, a full block every 100 ms, while it used 2.3 of 8 cores. Of each 100 ms the lock on changes was held for 85: 60 for the block, and 22 for the sweep.
The disk needs about 40 for a block's 3,700 reads. A node that had been away applied 9 blocks a second on a slow disk, so it never returned.

## Before and after

`bench/state.sh run`, three times each in turn, on another such machine with nothing else on it. Before is `345deb1d`, and after is `0adb5e26`. Both had the same memory. Its disk was not measured, but was the quicker.

| | Before | After |
|---|---|---|
| A block at the peak: median, ms | 51 to 55 | **39 to 43** |
| Its p99 | 61 to 69 | **47 to 56** |
| Its CPU, ms | 95 to 99 | 91 to 103 |
| MB written | 9.2 | 8.9 |
| 300 full blocks above finality, writes a second | 63,000 to 72,000 | **82,000 to 88,000** |
| The next 100 at the peak: MB written; p99, ms | 9.8; 54 to 60 | 9.9 to 10.3; 43 to 53 |
| 1,000 blocks of 500 writes above finality, writes a second | 48,000 to 53,000 | **76,000 to 87,000** |
| 500 full final blocks, writes a second | 48,000 to 52,000 | **102,000 to 124,000** |
| Resident at the peak, MB | 541 to 550 | 549 to 550 |

So **CPU did not fall** on a quiet machine, though it did by a tenth in the trials below. Only a final backlog meets the limit of 100,000 writes a second.
The rest cost the next 100 blocks about 1.1 MB each, against 8.9, and no time. By then they had won back a little over half of the reserve.
With two thirds of the memory, so that some pages are stored, a trial's median and p99 fell from 76 and 198 ms to 54 and 124.

## A whole node, and the whole tree

**The ten minutes did not hold at first.** Of [three runs](#the-ten-minutes-before-and-after) at `b4a340ea`, one node died after about eight minutes, and one fell a second behind for a while.
All three were resident at 707 to 735 MB in their first 200 blocks. The two that lived reached 947 and 970, in a cgroup of 972, while the state's share began at 269. So memory is [the first suspect](#what-grows-in-the-ten-minutes) for both faults.
The sandbox's cores also waited for their host's: 147 s in the run that died, and 19 and 61 in the others.

The tree of 300 GB was tried with `modelScale=32`, once each way. That gives the fixed part of the tree, but few waiting leaves, and pages that overflow far too soon.

| | Result |
|---|---|
| `bench/state.sh tree`: 20,400 blocks one by one, with 18,000 unfinal | stopped by its time limit at 500 s, with no figure. **So 18,000 unfinal full blocks have still not been run** |
| A tree of 3.2 GB and 8,300 unfinal full blocks, with its files in memory | they were applied in runs at 229,000 writes a second. The next 400, one every 100 ms and across a merge of 4,096, took 31 ms at the median, 61 at p99 and 127 ms of CPU. A proof 8,720 blocks back took 1.2 ms |
| A tree of 2.7 GB on the shared disk, straight after a final backlog that had rested the sweep | **the peak was not held**: 420 blocks took 127 ms each, and 560 at p99, while the sweep took 8.7 million waiting leaves down to 1.3. A block wrote 21 MB, and 77 in the first 20 |

The last row may be the model's: its pages are a 32nd of their size, and its values are not. It may also be what a long rest costs at the tip, where the small state showed little. That needs a run with true bytes.
During the run with 8,300 blocks, whose diffs took 4.5 GB beforehand, the process was resident at 15.5 GB, with a heap of 6.5 for the tree.

## What each change gained

These are trials, each beside the build before it.

| Change | Gain alone |
|---|---|
| The sweep reads, merges and writes beside the lock. Upkeep waits while a block is applied. Four workers read, and not two, into huge pages | a block at the peak from 57 ms to 52, and its p99 from 84 to 68. Waking threads from 14 ms to 8. An earlier prototype had the parts apart: the reads gave 60 to 47.5 ms, half of it by the huge pages, and the sweep alone *lost*, 75 against 66, since it then took the disk from the block |
| A backlog rests the sweep | with the above, 120 full blocks from 52,000 to 62,000 writes a second. While it rests, a block writes 2.8 MB and not 8.7 |
| Runs: sixteen subtrees each go through up to 64 blocks without waiting for the others | blocks of 500 writes from 51,000 to 72,000 writes a second. Full blocks that rest throughout reach 81,000 |
| A pass that sweeps reads its values ahead, as the background did | final blocks in memory from 1.76 reads a write to 0.99, and from 45,000 writes a second to 70,000 |
| A cold backlog is spilled from a thirtieth of the state, not an eighth | at that size 0.06 reads a write, and 116,000 to 148,000 writes a second against those 70,000 |
| The node gathers final blocks for as long as a spill takes | by arithmetic, 12 hours of the fast chain at 300 GB are one spill and not two: 25 minutes against 38. Tested only on a fake clock |
| History is written past the page cache; a block waits for upkeep before it is applied, not after; stored pages are swept beside the lock; a shard is saved a megabyte at a time | not measured apart |

**The sweep beside the lock.** A step copies the pages that are due, and rewrites them with no lock. Under the lock, each takes over the leaves that came meanwhile.
A page is rewritten again under the lock if a reorg took some of its leaves away, or if it has new leaves and was cut differently. So is one that splits at a marked depth: history's floors
assume that a block's tables lie after those of the block before, and a table that was logged ahead could have been deleted while it was needed.

**Bursts.** Reading values ahead, merging history and checkpoints all grow with the state. I had meant to give each a share of every block. One rule does instead: each asks before every megabyte, and waits
while a block is being applied. After 200 ms without a gap they share the disk, or a backlog would starve them. A caller of `Flush` or `Close` ends the waiting, and so does [a late checkpoint](bugs/B3740-blocks-waited-for-paced-checkpoints.md).

**The depth of reads** is the number of workers, each with one batch of about 60. It rises while a batch takes under 1.5 ms, or less than its hashing, and falls while it takes over 3. It settled at 3.7 here.

| Workers | A block, median ms | A batch waits, ms | CPU a block, ms |
|---|---|---|---|
| 2 | 57, 61 | 1.2 | 89, 93 |
| **4** | 48, 50, 51 | 2.1 | 97 to 103 |
| 6 | 55 | 4.0 | 122 |
| 8 | 54 | 4.9 | 129 |

`fio` needed 47 ms for as many reads just before the first of those. A thread that sleeps longer also computes more slowly: the same task took 0.6 ms with two workers, and 1.2 with eight.

**The rest** borrows the memory between the tree's usual size and its limit, a sixteenth of the budget, and stops at 60% of that. By arithmetic that is 8 million writes at 300 GB, or over three minutes of the peak. Here it is about 50 blocks.
A rest leaves every page with as many new leaves, where the sweep usually finds twice the mean. So its pace rises with the reserve in use, to double at that point. Without that, a state that had just been fetched would overshoot its room by a quarter.

## Tried, and not kept

| | Result |
|---|---|
| Buckets of 5 KiB ("Halve the buckets, so that a write reads half the bytes", and its revert) | 24 MB read a block against 35, and 44 ms against 50, on a disk that was a tenth quicker at the time. But their hashes take memory from the leaves: 10.9 MB written against 8.2 |
| Reading only a part of a bucket | Not built. A write needs the index, its own group, and the groups of the two or so leaves that wait there. Two reads cost more than one long one: this disk takes about 8.4 µs a read and 0.65 a KB. With the index in the middle, 40% of writes could read one half, which saves 18% of the bytes and 7% of the time |
| Two threads that each submit the next batch before they hash the last | Not built. The row for two workers above bounds the gain at 9 ms. Four workers held to two cores gained 0 to 5 |
| Leaving the zeros out of history's tables | Not built. It would save a third of them, 0.45 MB a block here, for a new format |

## Wrong guesses, and what broke

- That the disk idled between batches, since they end together. It did not: a block was within 4 to 10% of `fio`, which had itself slowed from the 110,000 reads a second that it gives for 1 KiB.
- The first rest forgave a block's debt afterwards. A window pays and adds debt in one pass, so windows never rested.
- The rest moved files about, and a test then swapped two that showed [B3400](bugs/B3400-swapped-with-garbage.md).
- It also changed a state under a test of wrong roots, and showed that blaming a block read a bucket for each of its 150,000 tiny writes. Neighbours now share one.
- A step that ended during a speculation was put in that, and lost with it. On one core every step did, and `TestSupersededAttemptsDoNotFillTheDisk` filled 950 MB. After one such loss, the head is swept and the speculation given up.
- Upkeep's pause of 1 ms after a block was also taken inside `Close`, which a test on a fake clock noticed.

## The budget

One trial each of 150 full blocks, one every 100 ms, by `perf record` of the eight cores, with the kernel. The process's own clock gave 122 and 108 ms under `perf`. Bounds are arithmetic.

| CPU a block, ms | Before | After | Bound |
|---|---|---|---|
| Submitting and awaiting reads | 25.7 | 25.2 | 17 |
| Walking and copying the tree | 23.3 | 21.2 | 1 |
| The sweep, with its values and its writing | 14.9 | 13.6 | 0 |
| Describing hashes; buckets' checksums | 14.7 | 11.4 | 0 |
| Hashing | 11.0 | 10.2 | 3 |
| History, values, and merging tables | 8.0 | 6.6 | 0.5 |
| Checkpoints; both collectors | 6.1 | 5.8 | 0 |
| Waking threads, and the rest | 7.0 | 4.4 | 0 |
| **All** | **111** | **98** | 21.5 |

Writing at the tip has not changed. It follows the memory. This is a whole node with default settings, in one trial of 200 blocks:

| Written a block, MB | Sweep | History | Pages and mirror | Values | The block | All |
|---|---|---|---|---|---|---|
| Now | 5.25 | 1.2 | 1.2 | 0.6 | 1.1 | **9.4** |
| Bound | 0 | 0 | 0 | 0.55 | 1.05 | 1.6 |

The limits for a whole node are 80 ms and 8 MB. Both are missed by the store's lines alone.

## What stands in the way

**Time is the disk's.** A write takes one read, since the hashes beside its path do not fit in memory: they would be 75 GB at 300. The last byte to an answer can only be 45 ms if the disk gives 90,000 such reads a second, or the block takes some time to arrive.
A backlog above finality has the same bound, and pays for the sweep once the reserve is gone.

**CPU and writing are the layout's.** No line above is large, and each is what the design asks for. So I ran the prototype that changes its tree in place again, on the same machine and disk:

| A cold full block, trials | This store | The prototype |
|---|---|---|
| CPU, ms | 97 to 103 | 32 to 34, on one thread |
| Read; written, MB | 36; 8.7 | 11.5; 4.0 |
| Median time, ms | 48 to 51 | 42 to 44 |
| Inner nodes hashed, beside the sweep | about 200,000 | 107,000 |

Its roots were the product's over 700 blocks. It is flattered: it had 3 GB of state and no cgroup, and it has no checkpoints, no history on disk, no readers beside the writer, no collection of dead values and no defence against ground keys.
Those would add about 20 ms and 3.5 MB, by their lines above. So a whole store like it might take 55 ms and 7.5 MB, and a node 80 and 8.5. It would be no quicker. That was too much to build and migrate soundly in this round.

Its two ideas can be taken one at a time:

1. **Change the tree in place**, with no change on disk. Keep the hashes above the buckets in flat arrays, and each bucket's waiting leaves in a list, so that a write copies nothing and hashes only its own path. That is worth about 25 ms, by the lines for the tree, its collector and half of the describing.
   The cost is that a version is no longer a pointer. A block's new hashes and leaves must be an overlay until its root is checked, and readers, branches and checkpoints must look through the overlays or the undo of later blocks. Inner hashes for every bucket also take 1.5 GB more at 300, which is a quarter more sweeping.
2. **Keep only leaves in the buckets**, and values in a log. A write then reads 3 KB and hashes no stored entry, and the sweep moves 56 bytes a key and not 150, without reading any value. That is worth about 20 ms and 2 MB.
   The cost is a second read for a cold query, a random read for each key of a snapshot unless values are logged by prefix, and a cleaner for dead values, which gives some of the writing back. The sweep could migrate it a page at a time, with a flag in each page, so a power cut would need nothing new.

I would take the first. The second slows queries, which already cost a node more than its blocks do.

## Tests

`TestAStepOfTheSweepMayOutlastBlocksReorgsAndImports` leads a store through random lives while each step waits, written, for later events. Runs are used with any number of workers, so every older test goes through them too.
Those lives, the harmed files, the hostile chains and the runs passed on 40 more seeds from 6540001.
`store_storm.py` ran for 150 s with three nodes (seed 65401): 1,325 blocks, 71 reorgs, 89 starts and 191,000 values, none wrong. It reported three failed saves, which were of nodes that rightly said that they had no final state yet.
Its states are small, so the storm did not read or write past the page cache.

## What grows in the ten minutes

The run was made once more, on a machine that was running the whole CI, with the node's memory sampled every 10 s and its heap profiled. **The cgroup killed the node after about 3,000 blocks**, as the kernel's log shows.
Then `tessel node` itself took the place of `onenode scaled`, with default settings, the same state and load, and the same cgroup of 972 MB. Each column is one real run.

| MB | `onenode scaled` | `tessel node` | The same, held to one core for 15 s |
|---|---|---|---|
| Blocks | killed at about 3,000 | 2,050 | stopped after about 750 |
| Blocks behind, at the worst sample | 106 | none: lag was at most 253 ms under queries | 63 |
| Go's limit on its memory | 14,422 | 778 | 778 |
| The state's share, by calculation | 275, rising to about 320 | about 320 | about 320 |
| The state's own heap, at most | 411 | 302 | 293 |
| Resident at most | 993, with code that the cgroup did not count | 788, and level from block 550 on | 777 |

**No leak was seen.** Beside the state's own heap, 190 to 250 MB were live from block 650 to the kill, of which the relay's segments had about 100. Go's collector allows as much again for garbage. Two things grew:

- The state's share, since the rig scales it with a state that gains a third in ten minutes.
- The state's own heap, while the node was behind. It went from 285 MB to 406, back to 306 and up to 411, within 70 s. That is **over its whole share**, and the cause was not traced.

**The kill is the rig's.** The node is told that it has 16 GB, so the limit that would make Go collect sooner is never reached.
The rig's 540 MB are about the node's other shares, which are 549. That leaves nothing for the margin of 268: at the kill the node was within the 1,140 or so that it promises.
The rig was left as it is, since a wider cgroup would also give the blocks more page cache, and there was no time to run a changed one. It should scale Go's limit as it scales the state's share.

It now does. Go's limit is what the node sets at full size, less the part of the state's share that is not there. The cgroup has 820 MB beside the state's part of the machine, which is the other shares and the margin; a machine of 16 GB leaves 1,900.
So that the wider cgroup is no kinder, the state's files are dropped from the page cache every 4 s, where the full-size machine would keep about 20 s of them.
The release is built with three lines changed, so that its default share can be scaled too. It keeps all the page cache that the cgroup leaves, which is more than its share.

**Still unknown:** whether the heap's excess is a few blocks' copies, at 15 MB each, or grows with the state. The first is likelier by reading, and harmless on 16 GB. The second would not fit there. Go's limit cannot help, since it takes that heap for live.

## The ten minutes, before and after

These were the three runs at `b4a340ea`, before the rig was mended. The disk gave 119,000 to 128,000 reads and over 2 GB a second. Bold figures miss their goals.

| | Goal | First run | Second | Third |
|---|---|---|---|---|
| Queries that failed, of 3 million | none | **612,906** | none | none |
| Tip lag: p50, p99, worst, ms | | | 131, 167, 242 | 125, 541, 1,096 |
| Last byte to answerable: p50, p99, worst, ms | 45 at p99 | | 45, **75**, 124 | 42, **456**, 1,007 |
| A query at p99, ms | 5 | **10.9** | **7.3** | **8.2** |
| CPU a block, without queries, ms | 80 | **151** | **135** | **126** |
| CPU a query, µs | 70 | | **163** | **179** |
| Written a block, MB | 8 | **8.9** | **9.1** | **9.1** |
| Resident at most, MB, in a cgroup of 972 | | | 947 | 970 |

The first node stopped taking connections about two minutes before the end, and its log was not kept. It was probably killed for its memory. The third run's stall has not been traced.

Three runs at `1b52578a` (`519090a1:results/one-node.md`) then held, and their nodes logged no warning. They are no comparison with these: the code, the cgroup and the machine all differ, and no other commit ran beside them.
Their cores waited 9, 81 and 9 s for the host's. So that does not explain why the third was the slowest and dearest, with the same reads and writes on the quickest disk. The cause is not known.
A query took more CPU than before, which has not been traced either. The rig counted 5,998 or 5,999 of the 6,000 blocks, since it reads the node's report while the last are on their way.
