# How the state is stored

*This design was replaced: see [swept-state.md](swept-state.md).*

All figures are from one machine. "Shared" is a 32-core Xeon that others kept at a load of 20 to 60, where times are up to half as long
again and only byte and read counts are exact. "Quiet" is an idle EPYC without AVX-512. Seed 1 throughout; the runs are in
`d759740e:results/state.md`.

## The problem

One store has to do five things that pull apart:

1. apply 4,000 random writes to 3 GB in a few tens of milliseconds, because that is part of tip lag;
2. replay 36M writes in well under two minutes with every block's root;
3. answer, and prove, at any of 900 heights or more, without memory growing when finality stalls;
4. stay under twice the state on disk;
5. keep working when the state is a hundred times its memory.

The first measurement decided most of it: the disk took 390 MB/s of writes, but gave 2.5 GB/s of reads. Bytes written are the scarce thing.

## Options

Only the last two were built. The others were ruled out on paper, so their numbers are estimates.

| option | why not |
|---|---|
| Tree nodes or buckets in Pebble | a range read for each write is 15 µs or more before any hashing, and compaction rewrites everything several times in replay |
| Values in a log, hashes in pages | 1.44 times the state before any garbage, and exporting a chunk is one random read for each key |
| Fixed 4 KiB pages | hashed keys make all pages split at about the same time, so the disk swings up to 2.1 times the state |
| Changes held in memory, files rewritten in turn | writes grow with state ÷ memory without bound, and so does recovery |
| Keep every version of a copy-on-write tree until finality | by far the simplest, with no undo at all; but about 5 MB a block for 900 blocks is more than the state itself |
| Buckets rewritten whole into a log | built: it is the chosen design with no patches |
| **Buckets with patches in a log, under copy-on-write pages** | chosen |

On 1.2 GB of state, shared machine, d8dbdde with `defaultLimits` changed:

| patches, entries a bucket | replay writes | written a full block | reads a block | CPU a block | pages in memory |
|---|---|---|---|---|---|
| none, 32 | 11.5 GB | 34 MB | 9,500 | 182 ms | 31 MB |
| 2, 32 | 6.1 GB | 10.4 MB | 9,500 | 93 ms | 31 MB |
| **4, 32** | 5.8 GB | 7.4 MB | 12,000 | 85 ms | 31 MB |
| 4, 48 | 5.5 GB | 7.7 MB | 12,500 | 86 ms | 22 MB |

Patches halve the CPU and cut the writing to a fifth. Larger buckets change little, and would be the way to save memory.

## What follows from it

- **A version is a root pointer.** Views, a rival branch and the checkpoint in progress each hold one, so none of them blocks another.
- **No cache.** Hashed keys make every page of a level equally hot. The top of the tree stays in memory as far as the budget goes, and the rest is
  written through to the log. That removed a map, its locks and an eviction policy.
- **The oldest record goes first.** A bucket's base is older than its patches, and each ref knows the oldest record under it. Cleaning is the ordinary
  update with no writes, so there are no per-segment counts. The price is that cold data is moved too: a full block writes 6 to 12 MB as the
  cleaner passes through older and newer data, for 0.5 MB of diff. The log runs at about 1.45 times the live bytes; less would mean more moving.
- **Undo hangs off the tree.** Each ref heads a list on disk of what blocks overwrote beneath it: entries for a bucket, hashes for a page. It costs 0.8 MB a
  full block and no memory. Recording the pages' hashes was meant for snapshot chunks at the finalized height, and gave proofs at every
  height for nothing. The cost is a walk as long as the key's bucket has been busy: 900 blocks back, a read takes 50 µs at the median and 2.4 ms for
  the hottest keys, and a proof 6 ms. **That grows in proportion if finality stalls**; skip links in the lists would bound it. Where one old bucket has
  since split into over 4,096 (a chain that was nearly empty at that height), proofs and chunks older than 32 blocks are refused; values never are.
  (That limit has [since gone](state-integrity.md), and undo is now 1.5 MB a full block.)
- **A block is a window of one.** The same pass does the tip, replay, import, unwinding and cleaning, so the naive-model test covers all of them.

## Making it fast

| step | evidence | result |
|---|---|---|
| Hash in batches, level by level | a 65-byte node takes 160 ns in `crypto/sha256`, and a full block has about 190,000 | 48 ns with sixteen AVX-512 lanes |
| Two lanes of SHA instructions | the quiet machine turned out to have no AVX-512, and hashing was 38 of its 120 ms a block | 75 ns (shared) |
| Pages without pointers are allocated as plain words; unchanged refs move as runs | the collector read all 75 MB of pages every few blocks | collector 12 → 6 ms a block; CPU 138 → 123 ms (quiet, 9e2f3c5 → c26f7f8); median time unchanged |
| A bounded pool of tasks | 18 of 30 MB allocated a block were buffers of new tasks, started while others waited for the log | 153 → 126 ms a block (shared) |
| Our own read-ahead | without a page cache, replaying 1.15 GB read 121 GB: the kernel took neighbouring buckets for a scan | 35 GB; a cold block 288 → 92 ms; no change when warm; a cold export is slower, 53 → 30 MB/s for each request |

Together, on the quiet machine, a full block on 3 GB went from 38 ms and 138 ms of CPU (9e2f3c5) to 30 ms and 111 ms (18a43f8).

## The slowest blocks of a whole node

The store alone took 30 ms a block and 40 to 62 at worst, but in a node the worst was 90. A throwaway build logged the time, CPU, page faults and
collections of every block and every round of upkeep (7601b74, shared at a load of 30 to 50, 4 workers, no emulation). It found two causes.

- **Garbage collection.** A block allocates 13 MB, 7 of it pages, and the heap had 60 MB of room: 26 collections in 95 blocks. Go collects when the heap
  grows, so they start inside a block or just before it. The 12 blocks in which one ended took a median of 44 ms and 129 ms of CPU, and the others 28 and 76.
  In the profile the write barrier cost as much as the marking, because every ref that is copied has room for a pointer.
- **The block store's upkeep** was meant to fall just after a block, but fell just after its *saving*, 4 ms into the 30 of applying. It prunes a 64 MB segment
  about every 64 blocks, which is often enough for the 99th percentile. This was read from the code and the profile (7% of the CPU); its effect on a block was not measured apart.

| tried | collections, and how many ended inside a block | |
|---|---|---|
| as it was | 17 in 66 blocks, 7 | |
| collect 700 ms after a block, if another like it could set off a collection | 21 in 42 blocks, none | twice as many, at 30 to 40 ms of CPU each |
| the same, with `GOGC` 100 in place of 50 while live | 6 in 30 blocks, none | **kept**; peak resident 231 MB against 208 |

Tidying now waits 150 ms in a live node. Both changes are in `node/quiet.go`. Together, on the quiet machine, they took the worst of 120 blocks from 77 to 45 ms (3df76e7 → 9a99110).
I expected most of the CPU over the limit to be the lab's link emulation, but without it a block still takes 174 to 207 ms there. Under heavy queries the heap fills several times between blocks, so collections
fall where they will and this gains nothing. A program that embeds the node and does not call `TuneRuntime` keeps Go's own timing.

Cleaning, the other suspect, was innocent: in these first few hundred blocks it took 5 to 20 ms, half a second after the block. A checkpoint comes every 50 blocks or so, starts up to a second after a block
and took 0.5 to 0.7 s; on a slower disk it would run into the next block's fsync, and should then start earlier.

The median was left alone. A trace shows all four workers busy from the first millisecond to nearly the last, and the profile is flat: of the node's CPU, reads from the page cache are 23%,
hashing 10%, copying pages 9% and Reed-Solomon 5%.

[one-node.md](one-node.md) has what was done later for the tip: a single patch to a bucket, and the hashes of a page's quarters.
[cold-state.md](cold-state.md) has larger buckets, fewer patches on a cold state, and the end of pages as plain words.

## Wrong guesses

- **The budget was 9 µs a write, and the first version took 30.** I counted hashes and system calls, and forgot that every one of them starts
  with a cache miss. A read from the page cache costs 2.5 µs here and not 1, and merely touching a page costs as much as hashing it. What is left
  is flat: a quarter reads, a quarter copying and walking pages, a fifth hashing. The aim of 40 ms of CPU a block is missed by more than twice.
- **Sorting and merging reads should have sped up warm replay.** It did nothing there: a task's buckets have their records in dozens of earlier windows.
- **Blocks back to back are not blocks at the tip.** They take 20 ms, and 30 after half a second of idleness, on the same quiet cores. I did not find out why.
- **SHA-256 was expected to dominate replay**, as it had in the prototype. Batched, it is a quarter.

Replay of a state far larger than memory has [a page of its own](spilled-replay.md).

## Not tried

1. Merging buckets after deletes. They never merge, so a state that shrinks keeps the pages of its largest size (2% of it).
