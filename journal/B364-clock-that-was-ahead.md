# B364. A clock that was once ahead keeps a damaged copy refusing

**Open.** A damaged copy of a data directory whose files were dated by a clock that was ahead refuses queries until that time, even on a running chain. `tessel db unwind` at its head ends it.

## How it showed

Found by a tester of the stamps of [B08](B08-answers-from-the-past.md#the-stamps), on real processes. A damaged copy had a file dated a day ahead. With a right clock the node followed every new block, and refused.

## Cause

No block counts as new that is older than a file which was written before the clock went back. On disk, a clock that was ahead and one that is now behind look alike.

## Fix

None. The reason now names both causes, and `tessel db unwind`. Dropping the files' time once the peers have been heard would end the refusal, but would let a liar replay lost blocks to a node whose clock was reset. The refusal was chosen over that wrong answer.

## Tests

`TestBugAClockThatWasOnceAheadKeepsADamagedCopyRefusing` is expected to fail.

## Cost

None.
