# Direct writes, a reorg that fits in memory, and a state that outgrows it

This is the third round of speed work on [the swept store](swept-state.md). [results/one-node.md](../results/one-node.md) has what a real node now takes.

Unless it says otherwise, a figure is of `statebench tip`, seed 1, full blocks back to back, on four cores of a virtual Zen 5. Others kept its 32 cores at a load of 20 to 90, and shared its disk.
Like runs differ by a sixth in CPU, so trust the counts more. Wherever two builds ran the same blocks, their roots were equal.

## The problem

With 17 GB of state in 890 MB, a node took 202 to 234 ms of CPU for a full block and wrote 18.6 MB. A reorg of 20 took 6.5 s of CPU. With a third of the memory a block took three times as long.
On a nearly empty state a node had 250 MB resident, where the release had 145.

Earlier profiles were Go's, which charge all of a system call to one line. `perf` showed that **47% of a cold block was in the kernel**:

| Share of the store's CPU | | The prototype |
|---|---|---|
| Submitting reads | 20% | the same count, of a third of the bytes |
| Writing through the page cache, writing back, and freeing the pages of removed files | 13% | a quarter of the bytes |
| Waking threads, and Go's monitor of system calls | 8% | one thread |
| Checksums, which were the first touch of what had been read | 7% | small buckets |
| Hashing, and describing it | 19% | half as much |
| Copying pages and nodes, the rest of the sweep, history and checkpoints | 33% | changes in place, and has no history on disk |

## What each change gained

| Change | Gain alone |
|---|---|
| A cold state's extents are written past the page cache. Workers stay awake between tasks, and the caller is one of them | 122 to 102 ms a block, on 2.3 GB with a budget of 56 MiB. The two were not measured apart; by the profile the first is three quarters |
| A checksum for each group, so a cold write touches a fifth of its bucket. Nodes and groups are prefetched | 101 to 89 ms, and 99 to 105: within the noise. Checksums fell from 7% to 4% of the profile. It costs 1% of disk |
| A branch makes patches, not copies | with the two above, a real node's reorg took 3.5 and 3.6 s of CPU on 9 GB, of which the store was 1.9 and the network 1.5 |
| Buckets grow, up to four times, once their hashes would take a third of the tree | a state of 2.2 GB with a budget of 20 MiB keeps all its pages in memory |
| The sweep reads ahead the values of stored pages too | with a budget of 1% of the state: 1.98 to 1.82 reads a write, and 203 to 186 ms |
| Pages leave memory before any inner node does | then 1.53 reads and 166 ms |
| Two caches are sized by the state, and not only by the budget | a state of 22 MB had 21 of its 42 MB of live heap in them, which Go's collector triples; now 0.5 |
| The scrub rests while the sweep checks more | it was 3.8 ms a page in a real node, or 15 a block at the reference pace |
| A task's extents are read in one batch with its buckets; neighbouring entries are copied together | not measured apart |

**The reorg.** Twenty blocks undone and 21 applied write to 70% of the pages at 17 GB, and the head keeps the old ones meanwhile. The copies passed the branch's eighth of the budget while it was still unwinding.
From there every write read its page from the page log, and wrote it twice. A patch takes 256 bytes where a copy takes 2,000. A branch still stores pages, but only once the measured heap is full.

**The cliff** had three causes. The fixed part of the tree could not shrink. A stored subtree took its inner nodes with it, so a write read up to three records before its bucket, and would have read five at 1 TB.
And each waiting value of a stored page was a read of its own in the sweep.

## Tried, and not kept

These were constants, so there is no commit.

| | Result |
|---|---|
| Buckets of 20 KiB where 10 fit | 12.2 MB a block against 16.0, but 11 ms more CPU, 70 MB read against 44, and 92 to 101 ms on the clock against 76 to 79. That would lose the peak on this disk |
| Warm, buckets of 5 KiB; and extents of 80; and 2.5 in 40 | 62, 54 and 49 ms against 59, side by side on one core each. Pages never merge, so a state that grew or lost memory would keep four times the fixed part for good |
| Four batches of 64 reads in flight; tasks of 192 writes | no quicker, and dearer: the disk sets the pace |

**Blocks above finality still go one by one.** A backlog of 2,000 ordinary blocks took 22 µs a write, warm, against 15 to 18 in full blocks, so a window with history could gain a third at most.
Cold, the cost is a read for each write, and at 300 GB no window that fits in memory meets a bucket twice. Only a spilled window would help, and it would have to write 18,000 blocks' tables out of order.

## Wrong guesses, and what broke

- I took describing the hashes for slow code, at 50 ns a tile. It is cache misses: a thread that has slept for the disk has lost its cache.
- Checking only the touched groups left damage beside them unnoticed, and two tests of repair failed. A write now checks its whole bucket unless that was read directly. On a cold state such damage waits for a proof, the sweep or the scrub.
- With larger buckets the estimate of a stored tree was too high, so opening left some pages stored. They pinned the page log, and `TestAWindowThatIsPlannedToFitTheDiskDoesFit` filled its disk. Loading is now repeated.
- The fuzz target first chose a file by one byte, and its state has 311. So it passed with the groups' checksums taken out.

## The cost model

Three sizes with the share of memory that a container of a 19th gives the store at 17 GB, and the largest with that of 1 TB on 32 GB. Each is three runs of 80 blocks in a cgroup, each after a kill, with finality 300 behind.
The build is that of "Store pages before any inner node, and load inner nodes first".

| Keys and values, GB; the store's budget, MB | 2.2; 48 | 4.5; 101 | 9.4; 210 | 9.6; 168 |
|---|---|---|---|---|
| Tree, MB; waiting leaves | 36; 0.31M | 75; 0.66M | 157; 1.33M | 131; 1.30M |
| A full block: CPU, ms | 101 to 114 | 112 to 119 | 115 to 128 | 134 to 159 |
| MB written; reads a write | 16.7 to 17.2; 0.97 | 16.7 to 17.2; 0.97 | 16.5 to 17.1; 0.96 | 20.6 to 21.2; 1.21 |
| Opening: s; CPU s; MB read | 0.3 to 0.4; 0.4 to 0.7; 47 to 69 | 0.4 to 0.5; 0.8 to 1.0; 87 to 137 | 0.9 to 1.3; 1.8 to 2.2; 181 to 254 | 1.2; 1.6 to 1.7; 155 to 244 |
| Disk, GB | 3.4 | 6.5 | 12.8 | 13.4 |

With K bytes of keys and values and a budget B:

- Extents are E = 1.12 K, and the tree is T = 3/4 B. Nodes take 0.25% of E. The buckets' hashes take 0.6% of E, or T/3 if that is less, but at least 0.15%.
- The rest holds n leaves of 64 bytes. The sweep writes 3,400 E / 2n a block, from 4 to 14 MB, and all else 3 MB.
- At 14 MB, E / 8,192 leaves wait. The share of the tree that then does not fit is stored, and each tenth adds 0.1 reads a write, 2 MB and 11 ms.
- CPU rose by 6 ms for each doubling. Hashing explains 1. The rest is the tree leaving the processor's cache, which must soon end, so the table gives both slopes.
- Opening reads up to 2.2 T, and takes 12 s of CPU for each GB of T, on up to eight cores.

| By that arithmetic, the store alone | 300 GB on 16 | 1 TB on 32 | 1 TB on 64 |
|---|---|---|---|
| Budget; tree; of which fixed, GB | 8.0; 6.0; 2.9 | 17.1; 12.9; 7.1 | 35; 27; 9.5 |
| Pages that are stored | none | a sixth | none |
| A full block: MB; reads a write; CPU, ms | 15; 0.96; 120 to 145 | 21; 1.2; 140 to 175 | 10; 0.96; 110 to 145 |
| Opening at 500 MB/s; at 2 GB/s, s | 26; 9 | 57; 20 | 120; 40 |

That is 30 to 100 times beyond the largest size that was measured. Near the edge it is too kind: it has a real node with 17 GB and 334 MB storing a twentieth of its pages, and that read 1.14 times a write.

## In a real node

**The reorg gained, and the block did not.** At 17 GB in 890 MB a reorg's CPU fell from 6.5 s to 3.6, but a block took 208 to 228 ms, as before. Reads rose from 1.00 a write to 1.14, and the worst block's last byte took 31 to 49 ms, where it had taken 11 to 13.
Meanwhile the headers had been given a sixteenth of the memory, so the state had 334 MB and not 371, and some pages were stored. In the table above, a like step costs 25 ms. These blocks also came just after a reorg, which the earlier ones did not.
The process was at Go's limit on the heap, so the collector may be a third cause. No profile was taken. On 9 GB with all pages in memory, on the busy machine, a node took 181 and 209 ms, of which the store was three fifths.

**The cold peak was lost before any query came**, at 145 ms a block. The store alone needs 76 to 89 ms of such a disk when its pages fit, and 94 to 115 when they do not. A block's passes and the sweep take turns under one lock, so the disk idles while either computes.

**Warm, nothing was gained.** In six parts on 1 GB, alternately, a block took 83 to 88 ms against 81 to 88. Importing a snapshot took 3.9 to 5.0 s a GB against 4.6 to 5.4; a node's cost was not measured again.

## Tests

On the last build, the seeded lives and harmed files passed on 150 more seeds each (from 8820001 and 8830001), the power cuts and failed writes on 8840001 and 8850001, and `FuzzFiles` on 5,000 inputs.
[`store_storm.py`](breaking-the-swept-state.md) found no violation in two runs of 300 s (seeds 41702 and 41703): 4,326 blocks, 201 reorgs, 422 starts and 660,000 values. The first had small buckets, an eighth of the memory and direct writes; the second began as the release.

## What is missed

- **Writing is no lower.** 10 MB at 17 GB needs six million waiting leaves, or a tree of 510 MB where it has 278. The rest of a container of 890 is kept for peers, callers and garbage, and is mostly idle.
  Lending that to the state is the next step. Shorter paths in the leaves would give a seventh, at the risk of two keys being taken for one.
- **No part of a cold block is over a third**: the sweep is about 30%, and submitting reads 25%. Warm, copying buckets out of the page cache is 22%. Mapping the files would end that, but they would count as resident.
- A query's read waits behind a block's batches, while it holds one of the RPC's few workers.
- A snapshot is laid out in the smallest buckets, so a state that needs larger ones gets them only as the sweep goes round.
