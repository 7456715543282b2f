# B3560. Useless parts kept a damaged node from its salvage, and from the tip

**Fixed.** A patch is given up 10 s after the last want that was supplied for the first time.

## How it showed

CI found it before any release, in `storm-liars` with seed 1009: in 3 runs of 16, all on a busy machine. A pruned node had lost blocks, and had bits flipped in an `.extents` file.
For over 70 s it applied the same blocks again and again, and downloaded 2 MB/s. It gave no wrong answer.

## Cause

The peers had finalized changes to the lost keys, so no part of theirs could have the hash. [The patch](../patching-at-the-head.md) should then give way to a salvage, and two things put that off for good:

- It never gave up while a part was waiting to be checked. On a slow machine a new one had always come by the end of each check.
- Any bucket that was taken counted as progress. The store forgets a supplied bucket of a page that stays damaged, if the same page was met twice, and then wants and takes it again.

Either is enough in the simulator. Which of them the real node met was not traced, and the first guess, that a failed batch loses its patches, was wrong.

## Fix

Patience is measured to the start of a job, which has all that had come by then. Only a want that ends for the first time in an episode renews it.

## Tests

`TestPeersThatKeepSendingUselessPartsDoNotPutOffTheSalvage` has a case for each cause, and both fail without the fix.
