# Never a wrong value, and bounds for the worst legal chain

Every figure here is from the real store on real files, on a machine that others kept at a load of 30 to 110. Times are therefore rough, and byte counts exact.
"Before" is 8d8d867. [The state on disk](../docs/storage.md) says what is checked now.

## The problem

A check of real processes from outside broke the store in four ways. Each is now a test in `internal/storage/statedb/hostile_test.go` that fails on 8d8d867.

| What happened | The wrong assumption |
|---|---|
| After a kill and a lost segment, keys that exist were answered with null | that an offset names one record. A crash leaves a tail in one segment whose offsets the next one takes again |
| A node served a false snapshot chunk of a small final state | that an old bucket can be read from all that it has split into. A limit on those gave an error, with half a chunk beside it |
| 135 large values that came and went made a sound state look corrupt | that a bucket need be within its limits only at the end of a window |
| Undoing one block took over a minute, and another gigabytes | that an inherited undo record is small, and that a task's size follows from its count of writes |

A corrupt checkpoint also emptied the state without a word, and a lost one looked like a new directory.

## Which record is this?

| Option | Memory | Reads | |
|---|---|---|---|
| The child's checksum in the parent's pointer, as in ZFS | a ref has two pointers and fills its 64 bytes, so 72: an eighth fewer pages fit | more, where pages do not all fit | not built |
| Hash every answer up to the root | none | all of a bucket's patches, for every query | a proof does this, and takes 30 µs against 4 |
| **A random salt for each file, listed in the checkpoint with the file's length** | 24 bytes a file | none | chosen |

ZFS needs the checksum in the pointer because it reuses addresses. Our files are written once, from start to end, and never appended to after a restart.
So a salt and an offset name one write, among all that any node has made. The reader has the offset from the parent and the salt from the checkpoint,
and the checksum covers both. That is the same chain, with the same 32 bits, and it also finds a lost or short file at the start and not at the first read.
It would not tell apart two copies of a *running* process that went on writing the same file, as after cloning a virtual machine with its memory.

No checksum covers a page in memory, or a bug. So the tree's own hashes are checked where a mistake would be lasting, and where there is time:

- **Before a verdict**, every bucket that the block writes to is hashed up to the parent's root. This costs nothing until a root is wrong.
- **A scrub** hashes the head's tree in steps of 64 KiB, twice a second, and skips a step while a block is being applied. It walks the tree and does not scan the files,
  because a third of those is garbage, whose damage should cost nothing. On 1.15 GB a step took 1.4 ms at the median, 5.5 at p99, and 39 reads.
  That is 6 ms of CPU for each block of 2 s, and 0.04 reads for each of its writes. I wanted 1 MB/s, but that would be 0.3 reads a write on a cold disk.
  In a devnet with its sequencer paused, a node reported 8 zeroed bytes within 4 s, and was live again after the next blocks.

## Bounds

Three of the four cases came from one decision: a bucket that split left its undo list to all of its descendants, each of which had to sift it for its own keys.

| Option | Why not |
|---|---|
| Raise the limit on a record, or cut records into pieces | a bucket in mid-window is still as large as the window, and must be read whole for a proof |
| Give each descendant its own share of the records | an old bucket is then read from all of its descendants, which is the second case |
| Cut a window short where a bucket gets too much | one hot key would shorten every window of a replay, and one block can be too much |
| **Split at the first block that writes, far enough for every height, and record the bucket whole** | chosen |

No bucket is then overfull at any retained height, so no undo record is larger than a bucket. The past of a bucket is the list of any one descendant.
Undoing drops the descendants and makes the bucket again. The limit on old proofs went, and so did a special case: the root is now always a page.

Tasks are still planned as if keys were spread evenly, which keeps the usual case as it was. But a task now weighs its writes, its reads and its output, gives up before
it has written anything if one passes 2 MiB, and is done in halves or in turns. Patches are limited to 32 deletions, since reading them is quadratic.

With a state budget of 16 MiB, which is `--memory 32MiB`, and 4 cores; one run each, of a process that holds only the store:

| | Before | After |
|---|---|---|
| Apply 104,000 tiny writes to an empty state | 0.68 s, 153 MB resident | 0.22 s, 39 MB |
| Undo that | 90 s, 219 MB | 0.012 s, 24 MB |
| Delete 12,000 values of 64 KiB in one block | 1.6 s, 924 MB | 0.9 s, 152 MB |
| Undo that | 8.9 s, 3,256 MB | 1.0 s, 85 MB |

## What it costs

`statebench` on 1.2 GB of state and 4 cores, seed 1: a replay of 30,900 blocks, then 100 full blocks, then 40 more a second apart, with the scrub running.
Before and after were run alternately, three times each.

| | Before | After |
|---|---|---|
| Replay, seconds | 20, 29, 25 | 27, 27, 22 |
| Replay, seconds of CPU | 64, 80, 83 | 95, 86, 76 |
| A full block at the tip, median ms | 36, 46, 38 | 39, 50, 42 |
| Its CPU, ms | 113, 137, 139 | 145, 147, 123 |
| Its writing, MB; of that, undo | 8.9 to 9.6; 0.8 | 9.6 to 9.8; 1.5 |
| A query at the head, median µs | 5.0, 5.9, 5.8 | 6.5, 5.0, 4.4 |
| A proof 900 blocks back, median ms | 5.0, 6.1, 4.3 | 4.7, 3.7, 4.2 |
| Undoing 20 full blocks, seconds | 0.34, 0.47, 0.28 | 0.93, 0.63, 0.70 |

The load on the machine moves these more than the change does. So both were also run once at the same time on the same five cores, where it falls on both alike.
Replay then took 65.6 s of CPU before and 67.1 after, and 300 blocks back to back took 96 ms each in both.

The median at the tip was 3 to 5 ms higher in each alternate pair, and higher in two earlier pairs too. I did not find out why. In a node the scrub was later [not seen to move it](damaged-files.md#the-scrub-and-tip-lag).
An ordinary reorg is slower for certain: it now reads each bucket whole, and writes again those that had split.

## Why the earlier tests missed these

- **They shrank the store's limits, and the chain with them.** 300 keys of up to 200 bytes make a deep tree under tiny limits, but come nowhere near 8 MiB in a record or 4,096 buckets from one.
  The one test of that last limit lowered it, and checked that a proof was refused, not what an export returned.
- **Damage and crashes were in different tests.** Files were damaged only after one clean life, so no stale tail was there. And the kinds of damage, a flipped bit, a cut or a lost file,
  never put a *good* record in the wrong place.
- **The first error ended the check.** A wrong answer after a right refusal was never seen, nor a chunk that came with an error.
- **Nothing counted work or memory**, except on evenly spread keys.

`TestHostileChainsAndDamagedFiles` uses the real limits and real files, and a model that shares no code with the store. It mixes hostile chains, kills, reorgs, snapshots and damage,
and holds every call to the model, to the bytes that it may move, and to the live heap. On a copy of 8d8d867, 447 of 1,382 fresh seeds failed:

| Found | Seeds |
|---|---|
| A wrong value; of those, from a lost `.tree` file | 32; 19 |
| A false chunk from a damaged disk; from a sound one | 152; 2 |
| A sound disk called damaged | 8 |
| Undoing with too much work; with too much memory | 25; 99 |
| A panic on a misplaced record | 4 |

I knew the four cases when I wrote it, and its first version found the first two only by other routes: swapped files, and an export from a damaged disk. The very cases took four
particular steps in a row. They appeared once each seed drew its own mix of steps, sizes were sometimes at their limit, chains could be idle, exports were tried at several heights, and every file was lost in turn.

On the new code, one of the 10,000 seeds from 2000001 failed. In 2009394 a spilled window of large values held 18.3 MB under a budget of 16 MiB, because its loads left no room for a task.
With that fixed, the 10,000 from 3000001 all passed, with 10,246 damaged files, 9,416 kills and 4,919 rebuilds. A seed takes about half a second.

## Wrong guesses

- **My first test of the stale tail got no wrong value from the old code.** Its blocks rewrote every bucket, so the older segment had been trimmed. It needs a state that is only patched.
- **I expected the bounds to be free.** Recording a bucket whole at each split nearly doubles the undo log of the reference chain, two thirds of whose writes create a key.
- **Undoing was not the only thing over budget.** The mass delete itself took 924 MB, which nobody had reported.
