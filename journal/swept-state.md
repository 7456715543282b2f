# A state store whose writes wait for a sweep

`internal/storage/statedb` replaced package `state`, and gives the same roots, proofs and chunks, byte for byte.
Its package comment describes the design. This page has the reasons, the figures, [the second round of speed work](#the-second-round), [a cost model](#the-cost-model), [what is missed](#what-is-missed) and [what the switch changed in the node](#the-switch).

All figures are trials of the store alone, with `bench/statebench`, seed 1, on four cores of a virtual machine: a Zen 4 up to the second round. Others kept its 32 cores at a load of 30 to 90, and shared its disk.
Like runs differ by a third, so judge by the ratios and the counts. "Old" is package `state` at the same commit.

## The problem

On a state 19 times its memory, a full block of 4,000 writes cost a node 633 to 1,008 ms of CPU, of which the state was 86%, and wrote 43 to 55 MB.
The old store appends each touched bucket to a log, and its cleaner then reads and moves about as much again.

The roofline for that block is 152,000 SHA-256 compressions at 22 ns, a read for each write at 6 µs, and 1.6 MB of writing: about 28 ms.
On this busy machine a batched direct read cost 14 µs, which makes it 60.

## Options

A write needs the hashes beside its path. For one read to be enough, every hash that has changed since its bucket was written must be in memory. So memory buys rarer rewriting,
and the design is about how many bytes a pending write takes there. Only the last row was built; the others are arithmetic for 17 GB on 0.9.

| Option | Reads a write | MB a block | Why not |
|---|---|---|---|
| Pages of 4 KiB, changed in place | 1 | 16, and a log for safety | no versions |
| A second tier of patches on disk | 1.9 | 7 | reads are the largest cost |
| Whole entries wait in memory | 1 | 25 or more | 190 bytes each |
| Buckets of hashes, values in a log for good (the prototype) | 1 | 4 | a snapshot is a random read for each key, and dead values need a cleaner |
| **Values in the buckets; 64-byte leaves wait, and their values are in a log** | 1.05 | 12 | chosen |

## What was settled

| Question | Answer |
|---|---|
| Readers, branches, speculation | Pages are copied on write, in memory only, so a version is still a pointer. Changing them in place might save a fifth of a warm block, but every reader and branch would need an overlay |
| The sweep's values | A block's part of the value log is in path order. The values for a 128th of the state are read ahead together, at one read for each block |
| Snapshots and scans | Extents are in path order, and so are the tables of history. Only waiting and replaced values, about one in twenty, are random reads, in batches |
| 18,000 unfinal blocks, or days of them | The sweep does not wait for finality. History is all on disk: about 1.1 MB of tables and 0.65 of values for a full block, so 32 GB for half an hour at the peak. A read meets at most 30 tables for each factor of 16 in depth |
| Proofs of the past | History has the old hashes of every fifth level. Below the lowest, up to 16 pages are hashed again |
| Unwinding | The replaced leaves are applied as ordinary writes. The old bucket hashes of up to 64 blocks are in memory, so those need no buckets |
| Ground keys, and values of 64 KiB | Groups, buckets and pages split by size, down to 64 bits. A page with 384 waiting leaves, or 160 KiB of waiting values, is rewritten at once. A leaf keeps 192 bits of its path |
| Any `--memory` | The sweep is at most 4,096 bytes for each new leaf. Pages that then do not fit are written through |
| No io_uring | Linux's older asynchronous I/O is used in its place. Without that too, the same direct reads go one at a time, on more threads. A state that fits the page cache uses neither |
| Power cuts | Logs are only appended to. [A checkpoint](state-checkpoints.md) syncs them, and then replaces two small manifests |
| Damaged, stale or foreign files | A checksum is in the pointer, never in the record, so they chain from the manifest down |
| Repair | `Salvage` turns what verifies into an unfinished import, in place, and `Import` and `FinishImport` supply the rest. A bad bit costs one bucket, and a lost value is found in saved diffs by its hash. Pages are kept twice, and the manifest four times (B58). Nothing is given up before `Commit` (B882) |
| Replay | Final blocks are applied in windows, which spill to disk once that pays |
| Full speed after catch-up | Opening and finishing an import load the tree. No leaves wait then, so the first blocks are the cheapest |

## Measurements

These are of the first version, beside the old store. [Today's](../results/one-node.md#the-store-alone) were made in the same way.
The stores ran alternately. Wherever they ran the same blocks, the digests of all their roots were equal. A range is of two runs, or three for the new store's full blocks.

**Cold** is about 9 GB of keys and values in a cgroup of 470 MB, which is half the size of the target. Runs were of 60 to 600 blocks, back to back.

| Cold | Old | New |
|---|---|---|
| A full block: CPU, ms | 581 to 684 | 192 to 218 |
| MB written; reads a write | 54 to 61; 2.6 to 2.8 | 11.3 to 12.7; 1.05 to 1.07 |
| Without io_uring: CPU | | 301 |
| 84% overwrites: CPU; MB; reads | 420; 37; 1.9 | 151; 7.6; 1.04 |
| Ethereum's diffs, 957 writes: CPU; MB; reads | 70; 0.9; 0.78 | 52; 1.5; 1.04 |
| Unwinding 20: s; CPU s | 5.7; 12.2 | 0.5 to 0.7; 1.0 to 1.7 |
| A query at the head: plain; proof, CPU µs | 239; 525 | 148; 208 |
| 900 blocks back, CPU ms (21 and 6 queries) | 10; 96 | 1.2; 2.4 |
| Disk over keys and values | 1.7 to 1.8 | 1.4 to 1.75, rising between checkpoints |
| Opening, s | 0.6 to 1.3 | 0.4 to 0.9 |

A tenth or so of the old store's pages were not in memory. With all of them it had been measured at 455 ms, 32 MB and 1.2 reads.
The Ethereum diffs are 50 blocks from nerolation/eth-bal-analysis, played again with sixteen variants of each key that occurs once. The old store's run of them was too short for cleaning or a checkpoint.
Straight after its memory was cut to a 31st of the state, the new store took 437 ms and 39 MB; it was not run until that settled. With a budget of 20 MiB it took 509 ms, 43 MB and 3.7 reads.

**Warm** is 3 GB in the page cache, with a budget of 640 MiB.

| Warm | Old | New |
|---|---|---|
| A full block: CPU, ms; MB written | 94 to 127; 11.3 to 12.1 | 102 to 106; 8.4 to 8.6 |
| 84% overwrites | 115; 9.4 | 86; 7.0 |
| Ethereum's diffs | 32; 2.0 | 25; 1.3 |
| Unwinding 20: s; CPU s | 0.65; 2.6 | 0.11; 0.27 |
| A query at the head: plain; proof, CPU µs | 7; 57 | 14; 30 |
| 900 blocks back | 638; 7,217 | 86; 822 |
| Replay of 36M writes, every root checked: s; CPU s; GB written | 49 to 51; 165 to 178; 11.5 | 55 to 57; 131 to 132; 12.4 to 13.1 |
| Export at the finalized block, CPU s a GB | 44 | 6.3 |
| Import with `Chunk.Verify`, CPU s a GB | 19 | 12 |
| The first 100 blocks after an import: CPU, ms | | 94 |

## What each change gained

Each is one run before and one after.

| Change | Evidence | Gain |
|---|---|---|
| Four old versions in memory, not 32 (8500c4ab) | the collector traced them all | 143 to 134 ms, warm |
| Huge pages | | 134 to 113 |
| A task touches its nodes a level at a time before it starts | one miss after another in `plan` | 113 to 105 |
| A heap of its own (e9c3249b) | near its limit, Go's collector and allocator were over half of a cold block | they are now about 6%; warm, it gains nothing over huge pages |
| That heap marks in batches, and waits for as much garbage as there is room for | its first version took 20 ms a block | under 5 |
| Spilled windows (4a3b6ba5) | each window in memory copies the whole tree, and owes a sweep | replay from 83 s, 198 of CPU and 27 GB to 55, 131 and 13 |
| Tables are merged 64 KiB at a time, pinning only history (088d47ad) | merging fell behind, and kept the sweep's garbage on disk | 39 to 18 ms a block; peak disk from 18.4 to 15.3 GB; a proof 900 back from 156 to 2.7 ms |
| Direct reads of the disk's own sector size | | 58 to 43 MB read a block; no CPU |
| Pages are loaded sixteen at a time | | opening from 1.9 to 0.7 s |
| Old bucket hashes in memory | unwinding 20 read 875 MB | 6.5 to 2.4 s of CPU, and to 1.7 in smaller passes |
| Stored pages pass through Go's heap, and are read in batches | a budget of 20 MiB held 56 MB | 20 MB; 613 to 509 ms |
| Without io_uring, three threads a core and not six, and a smaller share for the tree | their buffers took Go's heap to its limit | 505 to 301 ms |
| Not kept: buckets of 5 KiB in extents of 64 | | 119 to 105 ms warm, for twice the fixed memory |

`Chunk.Verify` now hashes in batches too, and takes 3.1 s a GB. Its gain was not measured apart.

Three guesses were wrong. I thought that copied pages without pointers would cost Go's collector 1 ms a block. I thought that windows in memory would make spilling needless.
And I expected about 75 ms a cold block, by counting hashes and reads. A block also moves some 100 MB through memory, which is what a busy machine is short of.

## The second round

The machine was a Zen 5, at a load of 20 to 145 on its 32 cores, with a disk that others kept busy. Like runs differed by a third, and `making_ms_per_block` (the same work in every run, but for helping Go's collector) from 1.9 to 4.6.
So the smaller changes were also switched on and off every block or three within one run. Even that tells nothing apart below about 5%.

**The roofline here.** A batched read costs 5 µs of CPU and 11 of the disk's time, whether it is of 1 KiB or 8. A pair of hashes costs 30 ns. So 3,800 reads, the 66,000 pairs that must change and the leaves come to
**23 ms of CPU and 42 of waiting**. This design hashes four times that and writes 10 MB at about 1 ms each, which makes its own floor 42 ms. The rest is waiting for memory: a block touches 40 MB that it has read, and copies 12.

| Change | Evidence | Gain alone |
|---|---|---|
| Two batches of reads in flight, not eight | threads slept for the block layer's tags, and spun on its locks. In C, a read took 14 µs with eight and 5.5 with two, at the same rate | 16% of a cold block; one batch is a third slower |
| As many workers as cores, not twice | fewer threads to wake | 6 to 10% cold |
| Linux's asynchronous I/O in place of io_uring | in C, 4.2 to 6.8 µs a read against 6.2 to 6.8 | none, but Docker's default filter allows it, and it is less code |
| Siblings of busy keys are remembered, in an 80th of the budget | 15% of writes replace a waiting leaf | reads a write from 1.07 to 0.99; CPU within the noise |
| [Checkpoints as deltas](state-checkpoints.md) | | about 1.1 MB a block |
| The tree gets 3/4 of the budget, not 11/16, and old versions only what is left | | a sixth more leaves by arithmetic, so 1.3 MB a block |
| Pages that fit are all loaded again | loading stopped just where the sweep aims, so some stayed stored for good | reads a write from 1.18 to 1.03, where it happened |
| Values are read ahead for a 48th of the state, not a 128th | each part of a block is a run of its own in the value log | by arithmetic, 0.12 reads a write at six parts |
| Reading ahead no longer holds the tree | unbatched it took a second, and the heap grew until Go's collector took a third of the CPU | heap from 360 to 260 MB; unbatched, 458 to 245 ms |
| Pairs are hashed where they lie | they were copied twice | 36 to 30 ns a pair; 1 to 5% of a block |
| The heap is marked beside the writer | a tree never changes, so that needs no barrier | no pause, where 300 GB would have had tenths of a second |
| The sweep goes 4 MB at a time, not 16 | a block waits for the step under way | not measured apart |
| A block sweeps at most about twice its own debt | the first block after a replay swept all that the last window owed | that block took 4.2 to 5.7 s |
| The debt is at most one round, and old versions may not keep much garbage | unwinding 200 blocks of a 1 GB state left 4.1 GB | not measured again |
| Writeback is begun on another goroutine | it waited up to 136 ms, 4 times in 600 blocks | not measured again |

Together, in three alternate runs on one state of 8.4 GB at 5dce9143: **128 to 141 ms against 158 to 190, 10.8 to 11.1 MB against 12.2 to 13.0, and 0.95 reads a write against 1.06**. Warm, 72 ms against 75 to 77.
In two more alternate runs, d1fe5413 took 124 to 127 ms and 9.3 to 10.1 MB, against 164 to 169 and 11.5 for 5dce9143, whose heap was then near the limit.

| Tried, and not kept | Result |
|---|---|
| Writes that end at multiples of 256 KiB ("Read the sweep's extents in batches, and never owe it more than one round") | no cheaper cold, and dearer warm |
| The sweep's extents read in one batch (the same commit) | nothing, for larger buffers |
| The IEEE checksum, which has wider instructions | 1.2 against 1.6 µs a bucket. Leaving the checksum out altogether gained nothing either: the cost is the first touch of the bytes |
| Touching a bucket before its checksum; tasks of 48 or 192 writes | nothing |
| Buckets of 5 KiB, in extents of 160 or 80, warm | 66 and 73 ms against 79, but the machine was a quarter faster by `making_ms_per_block`. They take a third to a half more memory. Worth a run on a quiet machine |

I had taken the 70 pairs that a write hashes, where 16 change, for the main cost. Hashing is a tenth of a cold block, and describing it as much again. Hashes for the quarters of pages and buckets would save
2 to 4 ms, and take memory from the leaves, so I did not build them. Of 130 ms in the last profile: reads 24, waking threads 12, hashing 13, describing it 13, copying pages and nodes 16,
writes 11, checksums 7, the rest of the sweep 8, merging tables 4, both collectors 4, and checkpoints 3.

## The cost model

[A later round](cheaper-state.md) has replaced this model, and some of what is missed below.

Three sizes at one ratio of state to memory, three runs each, each ended without closing. The two smaller are at d8203213, and the largest at d1fe5413.

| Keys and values, GB; the store's budget, MB | 2.0; 75 | 4.0; 150 | 7.9; 300 |
|---|---|---|---|
| Tree, MB; waiting leaves | 56; 0.61M | 111; 1.21M | 212 to 223; 2.2 to 2.4M |
| A full block: CPU, ms | 113 to 122 | 114 to 123 | 135 to 158, and 124 to 127 some minutes later |
| MB written; reads a write | 8.5 to 9.2; 0.99 to 1.02 | 9.1 to 9.8; 0.97 to 0.98 | 9.0 to 9.5; 0.95 |
| Opening: s; CPU s; MB read | 0.55; 1.0 to 1.1; 151 to 160 | 0.7 to 0.85; 1.4 to 1.7; 309 to 318 | 0.9 to 1.1; 1.8 to 2.5; 431 to 469 |
| Blocks lost by the kill | 9 to 10 | 6 to 11 | 5 to 6 |
| Disk, GB; of which history's tables | 4.1; 0.6 | 7.4; 1.0 | 12.3; 1.1 |

So a block's cost follows the ratio and hardly the size. With K bytes of keys and values and a budget B:

- Extents are E = 1.15 K. The tree is 3/4 B, of which 0.9% of E is fixed. That swings between 0.6 and 1.1%, since evenly spread keys make all pages split at about the same time.
- The rest holds n leaves of 64 bytes. A full block adds 3,400, so the sweep writes 3,400 E / 2n, but at most 14 MB. Values, history and pages add about 3 MB.
- CPU is about 105 ms, 2.5 for each MB swept, and by my estimate 1 for each doubling of K.
- Opening reads 2.2 times the tree, and takes 10 s of CPU for each GB of it, on up to eight cores. Up to a checkpoint's worth of blocks follows, at 85 ms each.

| By that arithmetic | 17 GB on 0.9 | The same, as a container divides it | 300 GB on 16 | The same, as a container divides it | 1 TB on 64 |
|---|---|---|---|---|---|
| Budget; tree; of which fixed, GB | 0.6; 0.45; 0.18 | 0.45; 0.34; 0.18 | 10.7; 8.0; 3.1 | 8.3; 6.2; 3.1 | 36; 27; 10.4 |
| A full block: MB; CPU, ms | 11; 125 | 16; 140 | 11; 130 | 15; 140 | 11; 130 |
| Opening at 500 MB/s; then replay at most, s | 2; 3.6 | 1.5; 2.7 | 35; 6.4 | 27; 6.4 | 120; 6.4 |
| Disk over K | 1.5 | 1.5 | 1.4 | 1.4 | 1.4 |

At 1 TB the tree needs at least 19 GB, so on 32 a third of the pages would be written through. The largest state that was run is 9.8 GB; all beyond is extrapolated.

## In a real node

[results/one-node.md](../results/one-node.md) has the figures. The first cold runs, at `5dce9143`, were a surprise: CPU and writing had halved, but from the last byte to an answer took 54 to 68 ms at the median, where the old store took 4 to 17.
The store had 294 MB of a container of 890, and its tree did not fit. Pages were then read before their buckets, one wait after another, and written through.

| Quiet machine, three alternating runs each | CPU a block, ms | MB | Reads a write | Last byte to answerable, median ms |
|---|---|---|---|---|
| 17 GB in 890 MB, of which the store has 294 (`8f27c9ac`) | 254 to 262 | 28.9 | 1.50 | 11 |
| **The same with 371, by dropping the 400 MiB that a container kept spare** | 202 to 234 | 18.6 | 1.00 | 7 to 8 |
| 8 GB, the store has 275 MB (`4dc90b36`) | 246 to 263 | 11.1 | 0.99 | 9 |
| The same state just after its share was cut to 131 MB | 634 to 690 | 72 | 6.2 | 22 to 41 |
| That with four more workers, so that all cores hash while some wait for the disk. Not kept | 639 to 674 | 72 | 6.2 | 20 to 28 |

The spare memory had been for Go's collector, which no longer traces the tree. The first row was far quicker than the first runs, on another machine and with no reorg before it; which of those mattered is not known.
So there is a cliff where the tree stops fitting, and at this scale the node's fixed margins decide on which side it is. The short runs also include the first minute's scan of old blocks.

**The switch had also cost tip lag.** On real `tip-48` (`--blocks 25 --warmup 30s`, seeds 4701 to 4703, one quiet machine, short of CPU), p99 was 608, 524 and 616 ms, against 332, 325 and 490 for `d759740e`.
The old store began its upkeep half a second after a block. The new one swept at once, and wrote back from within a block's passes, ahead of that block's fsync on a disk that 48 nodes share.
With both put off, p99 was 332, 328 and 339, against 352, 332 and 317. Which of the two gained most was not measured. A node still takes a tenth more CPU there, and 250 MB resident against 145.
The delay alone let a sequencer's abandoned attempts take the sweep's work with them, so that the disk filled; a chain that streams is therefore swept at once.

In a profile of a warm node on a busy machine, about 55 ms of a block were not the store's: the socket and the relay 20, decoding 7, the scheduler 10, and checking old blocks 6. A plain query took 69 µs, and one with a proof 96, against goals of 60 and 80.
Two fifths of a plain query are system calls, and a fifth is Go's scheduler, so nothing was changed there.

## What is missed

- **CPU is above the 90 ms cold and 45 warm that the node's limits leave the store**, on a machine that was never quiet. No one part is left that is over a quarter; see the profile above.
- **Writing is about 10 MB before the block itself is saved**, against 10 with it, and only if the store has two thirds of the memory. A container gives it half at most. Three quarters of it is the sweep, which only more memory, or
  leaves of under 64 bytes, would lower. Packing the history's tables would save 0.4 MB, and nodes of 96 bytes 0.5.
- **A cold block takes 70 to 90 ms on this disk**, which does about 90,000 reads a second for all its users. That leaves the peak little room. A part of 670 writes took 30 to 37 ms at p99, against 20 for the node.
- **A block that is applied in parts costs more**: about 3 ms for each part, and cold 48 reads.
- The sweep reads ahead one value at a time if reads cannot be batched, and then falls behind at the peak.
- **A view keeps its tree.** One that stays open while all pages change doubles the tree's memory, and it keeps the sweep's garbage on disk.
- The first proof or chunk of a height at which a subtree was far smaller reads all that the subtree now has. That was thought to matter only in a stall of finality, but every new chain begins so: 50 proofs at block 1 of a state of 4 MB took 1.1 s, and the outside check ran into the limit on a request. Those hashes are now cached (`rehashed.go`). Logging a page's leaves when it splits would end the cause.
- If history is damaged, the state may be salvaged only at its head, which must then become final. A bad page in both copies costs its whole subtree.
- Its first version was 6,800 lines against 8,800, which is less of a saving than was hoped for.
- Not run with the store alone: 17 GB, eight cores, a quiet machine, a container's seccomp filter, keys that share more than 16 bits in a rewritten page, and any system but Linux on amd64.

## Tests

Until the old store was deleted, one test led both stores and a map through seeded lives of reorgs, streaming, wrong roots and imports, with power cuts of the new one, and compares their proofs and chunks.
It last ran at 16eb3653 ("Test the migration on the release's files, through power cuts and damage"), on 400 fresh seeds (9910001 to 9910200, and 9920001 to 9920200), and all agreed. It is now `life_test.go`, which takes the same bytes from a plain tree.
The old store's other tests were ported, and [found three bugs](state-migration.md#what-the-old-stores-tests-found).
`fault_test.go` cuts the power at every write, fails every write, and lets `faultfs.Vandal` at the files. Nine checks were each taken out of the code in turn, and a test failed every time.
`-first-seed` and `-more-seeds` run others. Of some 700 further lives one failed (seed 522033 of the harmed files): the scrub and the salvage passed over a damaged bucket
whose keys all waited to be deleted, so the repair did not end the damage. No answer was wrong, and it is fixed. Nobody but its author has reviewed the store.

## The switch

The plan was to delete `Plan`, `ApplySpilled` and `Resuming` from the stages, and to give `Apply` whatever `WindowBytes` asked for. Only `ApplySpilled` could simply go.

| Question | Answer |
|---|---|
| How large a batch | `WindowBytes` asked the file system for its free space, and the stages call it on their loop, which must not wait for a disk. It also left no room for the download, which runs three batches ahead. So `WindowBytes` is about memory alone, and a smaller `Plan` stays, made in the job after each batch |
| A restart amid a long replay | A start replays all that is saved before it reports a head, which at 300 GB would be hours. The old store kept a marker file, and the progress a flag that overruled it ([B10](bugs/B10-cut-in-recovery.md)). One saved height, `Progress.Ceiling`, replaces both. It also holds when `state/` comes back from an older copy, whose marker would have been believed |
| Blocks above finality | The old store applied them in windows, so the applier put the last final blocks in the same one. They now go one by one, so that rule is deleted, and a batch is cut to 16 MiB so that the head moves. Catching up with the last 900 costs what they cost at the tip |
| Damage | No longer fails every call, so the stages ask for it after each event |
| Memory | The shares of blocks and peers stop at 512 MiB each, and the state gets the rest of seven eighths. The store's heap is slabs of Go's, so the soft limit counts it. In a container the state has about half, and not the two thirds of the trials above: the rest is the margin that peers and callers may take |
| `--state-history N` | `Finalize(final - N)`, and a wider range in the view. A tool does not know N, so it keeps the depth that it finds |
| Fault tests | Many named `state/checkpoint` or `*.tree`, and went on passing while they harmed nothing. They were found by searching for the old names |

A spilled window needs room for a second copy of the state, where the old store's needed a part. On a disk of twice the final state, the last third of a replay from genesis therefore goes in windows in memory. That has not been timed.
