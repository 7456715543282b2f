# A block's way from its last byte to its save

**Decision.** Commits go on while a segment of the block store is ended or pruned. With slow fsyncs that removes the save's tail.
**Nothing that was tried shortens a save on a fast disk whose cores are withheld, and a block still waits for two fsyncs.**

## The problem

With 69% of its CPU withheld, a node's save took 70 to 180 ms at p99. With fsyncs of 5 ms, last byte to answerable took 14 ms, against a limit of 8.

## Where the time goes

A build with a timestamp at each step ran at the peak, on 8 cores of a quiet machine of 32, three nodes side by side on one disk. The state began at 10 MB, and each run had 260 blocks.
So these are trials. They are of the code before the state's tasks were [raced](stalled-threads.md), and the machine's own host withheld more in most rounds.

| ms: mean; p99 | Calm | 69% withheld | Waits for |
|---|---|---|---|
| Until the last commit has ended | 0.1; 2 | 5.2; 88 | |
| Hand-over to the saving goroutine | 0.1; 1 | 0.5; 11 | |
| The store's lock | 0; 0 | 0.7; 17 | the end of a segment |
| Writing 1 MB to the page cache | 0.8; 5 | 6.1; 54 | its own core |
| **The log's fsync** | 2.8; 10 | **18; 106** | 3.6 sleeps, for the data, the inode and the flush |
| **The two copies' fsyncs, at once** | 1.8; 7 | **11; 90** | their data and the flush |
| Encoding, writing and checking the record | 0.3 | 1.2 | its own core |
| A turn with the policies | 0; 1 | 2.0; 38 | their lock |
| **The save** | 6.0; 15 | 45; 191 | |
| The head's wait for it, once the root is checked | 1.4; 10 | 3.2; 66 | |
| Last byte to answerable | 7.0; 18 | 139; 461 | the state |
| Ending a segment, once in 64 blocks | 5; 14 | 80; 217 | eight fsyncs |

I had guessed that hand-overs between goroutines were the cost. They are not: Go runs the goroutine that was last made ready on the same thread.
Go's trace agrees. In 12 s the fsyncs took 1.9 s inside the kernel, and the saving goroutine waited 0.02 s for a thread.

In a reorg of 20 full blocks the node took 2.3 s of CPU. Saving was 3.5% of its profile, joining and hashing the payloads 2.7%, and no policy of the stages 1%. So their CPU was left alone.

## Upkeep beside commits

Ending a segment held the store's one lock for eight fsyncs. Pruning also held it while it scanned and deleted 64 MiB. One block in 64 came upon that, which is enough to set a p99.

Upkeep now has a lock of its own. It takes the writer's only to seal the old segment and copy the changed pages, and to save the head record if no commit has. The files and their order on disk are as before.

| In turn, on four cores of a busy machine, with the files in memory | Before | After |
|---|---|---|
| A real node at the peak with 20 ms added to each fsync, 200 blocks: last byte to answerable at p99, ms | 182, 132, 133, 125 | **46, 48, 48, 47** |
| The same: tip lag at p99 | 274, 225, 224, 222 | 142, 146, 154, 156 |
| The same with 5 ms, in one run: median and p99 | 13, 18 | 13, 16 |
| `BenchmarkCommitsBesidePruning`, with 5 ms: a commit at p99 | 65, 62, 59 | **13, 14, 13** |

The node is `onenode scaled --state-gb 0 --fsync 20ms`, on a state that began at 10 MB, and did not prune. The medians did not move.
On the quiet machine's fast disk with 69% withheld there was **no gain**: the save's p99 was 224 ms, against 201 and 208 without the change. Its lock had cost only 0.5 ms a block there.

Three things needed care:

- **A commit may discard or pardon a block while pruning copies it.** So the index takes a copy only if it still depends on the original, under the writer's lock.
- **A page that is being written must stay in memory,** or a reader would find an older file, and call that damage.
- **After a crash before the new manifest, nothing has the old segment's length.** A start therefore checks that it ends with its seal, and reports it otherwise.

`roll_test.go` commits at the steps of upkeep, and cuts the power before each write. Each of the three rules, and the shorter lock, has a test that fails without it.

The cost is a copy in memory of the changed pages, usually under 1 MB and 15 at the 64 that end a segment early. Closing a store that has saved nothing takes one fsync more.

## What failed

| Tried | Result |
|---|---|
| "Sync the second copy of the head record here if no other thread has begun to" | The copies' step took 11.1 ms against 12.3, and the save 44 against 46, which is within the noise. Block by block in one node, it was 5.5 against 5.4 |
| "Try running each fsync of a commit on two threads" | Block by block in one node on four cores, with 60% withheld, a commit took 13.3 ms against 17.3, and 50 against 64 at p99, in 200 blocks each. It doubles the fsyncs, and the head waited for a save for 1 ms on average. The rig also flatters it, since it never withholds the disk's interrupts |
| The same, but only after 4 ms | 15.4, and 82 at p99 |
| "Begin on the next block's writes while the last block is being saved" | On the quiet machine with 69% withheld, the p99 of last byte to answerable was the lowest of the three builds in five rounds of seven, by 9 to 20%. The medians were level. Simulated with a cold state and 12 or 22 ms added to each fsync, p99 moved by under 5% either way, and the worst pair was later in five runs of eight, by up to 240 ms. That was not traced |

Ways to append 1 MB and sync it were timed alone, on ext4 without a journal, in three rounds of 40:

| | Median, ms | Sleeps | |
|---|---|---|---|
| As now | 1.03 to 1.13 | 3.6 to 3.9 | |
| With the file's blocks allocated ahead | 0.93 to 1.07 | 3.8 to 3.9 | The inode must still be written |
| With the first half's writing begun early | 0.96 to 1.11 | 4.0 | |
| Past the page cache | 0.90 to 0.99 | 3.0 | It rewrites the last sector of the block before |
| Over zeros that were written ahead | 0.75 to 0.90 | 3.0 | It writes each block twice, and a log's length would no longer show its end |

With a journal, on a loop device of a busy machine, allocating ahead gained nothing either. Writing segments before the last byte was not built. A record's frame names its block and has its checksum, so that needs a new format, for under 1 ms.

## What stands in the way

A save sleeps five or six times in the kernel, in two rounds of a write and a flush. On a withheld core each sleep can cost a whole stall. The best layout above spares one of them.

The second round cannot go while [the head record keeps its promise](head-record.md#fewer-waits), unless the whole block is written three times. So with fsyncs of 5 ms the bound is 10 ms and the disk's own time, and **the limit of 8 is missed**.
