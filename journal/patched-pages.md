# Patched pages, and why a block's CPU hardly fell

This is the fifth round of speed work on [the swept store](swept-state.md). It changes no format. **The limits on CPU and writing are still missed.**
It bounded the store's heap, ran the peak with 18,000 unfinal blocks, and mended [a starved node](bugs/B3810-starved-sweep.md).

All figures are real, and of the store alone. Unless they say otherwise the state has 6 GB, cold, with the share of memory that 300 GB gets on 16, on eight cores of a virtual Zen 5.
*Quiet* is three runs of each build in turn, on a machine with nothing else on it. A *trial* is one run at a load of 30 to 80, and tells nothing apart below a tenth. Builds that ran the same blocks had the same roots.

## The problem

A cold full block took about 98 ms of CPU, where the limit for a whole node is 80. [The last round](keeping-the-disk-busy.md#what-stands-in-the-way) expected 25 ms from a tree that changes in place.

## Before and after

| Quiet | `1757ca8f` | Now |
|---|---|---|
| A block at the peak: CPU, ms | 84 to 94 | 87 to 92 |
| Its median and p99, ms | 36 to 40; 40 to 50 | 38 to 40; 43 to 50 |
| MB written | 9.1 | 9.4 |
| 300 full blocks above finality: writes a second; CPU, s | 82,000 to 91,000; 25.6 to 28.4 | 82,000 to 92,000; 25.1 to 27.2 |
| **The heap meanwhile, MB, of a share of 271** | **301 to 310** | **268 to 276** |
| 250 such blocks with memory for the sweep to rest throughout, as 300 GB has for 2,000 | 95,000 to 99,000; 18.9 to 19.2 | 96,000 to 110,000; 16.6 to 18.3 |

So CPU at the tip is the same within the noise, and a backlog takes about 6% less. In three trials each in turn, `28fb20fa` took 110 to 112 ms of CPU and 56 to 73 at the median, against 93 to 99 and 46 to 48. Its benchmark reads `--history 0` otherwise, so its blocks had other keys.

## Patches, and not a tree in place

A write copied its page, about 3 KB, of which it needs the buckets' hashes and two or three leaves. It now makes a patch, as only a branch used to, and one write in eight copies the page.
A task also takes its nodes from the heap at once, and prefetches them.

| | Cache lines a write, by arithmetic | Memory beside the leaves | Versions |
|---|---|---|---|
| Copies | 106 | garbage: an eighth | pointers |
| **Patches** | 45 | a twelfth, and garbage of a sixteenth | pointers |
| In place. Not built | about 25 | room to grow in each page: a twelfth | overlays and undo, for every reader, branch and checkpoint |

Under `perf`, making pages fell from 5.9 ms a block to 2.4. Two pairs of trials of patches alone gave 90.9 against 85.5 ms, and 89.3 against 89.6.
**All the tree's lines now come to about 10 ms of 80**, and some of those are reads that any tree makes. So the 25 ms were a wrong guess: the prototype is cheap because its buckets hold hashes and no entries, and it has no history.

The tree's share rose from 3/4 to 13/16, which pays for the patches but for 0.3 MB of sweeping. A tree that hardly fits makes none.
[A later trial](trial-of-patched-pages.md#do-patches-pay) found that they cost the tip of a large state more writing and saved it no time, so that makes none either.

## The heap

It held the live trees, the garbage that makes a collection due, the run of blocks that passes that mark, and whatever was made while the collector ran. With copies, by arithmetic, those were 0.87 + 2 × (0.10 + 0.12) of the share, or the 130% that was seen on a node that was behind.
A write now makes two fifths of the garbage, and a full heap waits for the collection that is under way. It can still pass its share by a part of one run, 2% above, or by what open views hold.

## Tried, and not kept

| Commit, and its revert | Result |
|---|---|
| "Give each thread two batches of reads, so that it seldom sleeps" | Quiet, with patches: **78 to 80 ms a block against 83 to 87**. But a backlog fell to 62,000 to 75,000 writes a second, from 78,000 to 88,000. It used less CPU, so probably the rule for the depth kept too few threads. Pairing only at the tip, with a depth of its own, is the next thing to try |
| "Cut a small state finer while it has memory to spare" | A state of 50 MB took 42 ms against 51, side by side. But a state of 908 MB then opened with 30 MB of pages in a budget of 20, and the scrub went slower. Safe limits would help only states under 500 MB |
| "Describe hashes and pad messages with fewer branches, and find values that were read ahead by their order" | A fold without calls, and values without a map, gained nothing side by side. Padding with masked loads gained about 0.6 ms, and stays |
| "Try replaying sixteen shards at once" | Opening took 4.8 to 5.2 s against 4.7 to 4.9, and 1 GB more |

## The whole tree, with 18,000 unfinal blocks

This is `modelScale=32` on the quiet machine: a tree of 3.9 GB, 23 million waiting leaves and 32 GB of history. The new build still had paired threads. Making it was cut short, so finality trailed by 17,700 to 17,961 blocks, and no merge of 4,096 fell in the run.

| | `1757ca8f` | New |
|---|---|---|
| Opening, three runs: s; MB read | 4.7 to 4.9; 6,434 | 4.8 to 5.2; the same |
| 250 blocks at the peak, one run: median; p99; worst, ms | 43; 56; 130 | 42; 52; 135 |
| Their CPU, ms; the heap, GB | 120; 7.4 | 108; 5.4 |
| A proof 17,961 blocks back, cold: median of six, ms | 21 | 29 |

**The peak was held**, for 25 s. In proportion a tree of 10 GB opens in 13 s on that disk, which gave 1.3 GB a second. The earlier 40 s came from a shared disk that gave 0.57. No whole node was restarted at this size.

## After a long rest

With true bytes and 1 GB of memory, 900 unfinal blocks rested the sweep and left 5.0 million leaves. The next 100 held the peak: 37 to 40 ms at the median and 43 to 50 at p99, with 125 ms of CPU and 15.5 MB written.
That is one run of `1757ca8f` and one with paired threads. So the model's earlier failure was probably its small pages'.

## What stands in the way

One trial under `perf`, with paired threads, in ms a block:

| Reads, in the kernel | Hashing and describing | The sweep | The tree | History, values and checkpoints | Threads, and the rest |
|---|---|---|---|---|---|
| 24 | 19 | 11 | 10 | 5 | 11 |

`fio` takes 19 ms for as many reads. Of the hashing, over half is of the groups in which earlier leaves wait. Keeping their hashes would make a leaf half as large again, and the sweep with it.
So each line is set by memory or by what a bucket holds. Only [buckets without entries](keeping-the-disk-busy.md#what-stands-in-the-way), a new format, would cut reads, hashing and writing together.
