# B63. `changes` refused to resume where it should

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

An archive that had skipped to a checkpoint and then filled its gap served every block, but answered `-32004` to a subscriber who resumed below its new base.
And on 9 million blocks, an `after` that began with 900 unknown hashes ran out of time.

## Cause

The lowest block to resume from was taken to be the base, which moves at a skip. Each hash of `after` was looked for by itself, and an unknown one costs a pass through the whole index.

## Fix

The lowest block follows what is kept: the directory's start, `--history`, and any gap that a skip has left. All hashes of `after` are looked for in one pass (`blockstore.Store.Search`),
from the head down, a page at a time. It ends when the list's first block is found, or at the subscriber's final block.

## Tests

`TestAfterASkipAFollowerResumesAtBlocksThatAreRetained`, and `TestResumingDoesNotSearchAllOfHistoryForEachUnknownHash`, which counts searches. The outside check's `resume-skipped` passes.
On a real archive of 9 million blocks (`33dbbd27`), 900 unknown hashes and then a known one were accepted in 0.41 s just after a start, and in 0.01 to 0.02 s five times after that.

## Cost

None known; not measured. The first search after a start still reads the index from disk, and on a long chain may need a second try.

## Review

Someone who did not write the fix read the search and the lowest block, and found no fault. The first test fails if the lowest block is the base again, and `resume-skipped` passes. Nine million blocks were not run.
