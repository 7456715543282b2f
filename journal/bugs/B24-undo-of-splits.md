# B24. Any user of the chain could fill every node's disk with undo

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Thirteen blocks with 68 kB of diffs left 404 MB of undo beside a state of 33 MB. Each added one small key beside each large value, a level deeper than the block before.

## Cause

The undo record of a block that split a bucket held a copy of the whole bucket, which may be a value of 64 KiB, until the block was final.

## Fix

The record copies only what the block overwrote, and entries of up to 64 bytes. It lists the others by their paths.
Whoever reads or restores the bucket's past finds those in the buckets that they went to. So a split costs at most 3 KB of undo besides what was overwritten.

## Tests

The first case, `state.TestBugNewKeysBesideLargeValuesDoNotFillTheDiskWithUndo`, now passes. The model test and the seeded test read, prove and unwind across such splits.

## Cost

`state/` has a new format. A proof or a chunk of a past height reads the other parts of a bucket that has split since: usually one, and at most 48. The time has not been measured.

## Review

Someone who did not write the fix tried to break it. No wrong value, proof or undo was found. With every untouched entry listed, however small, the model test passed 1,500 runs and the seeded test 60 fresh seeds.
As the code stands they passed 6,000 runs and 300 fresh seeds. The first case fails without the fix, and the model test without `bringBack`.

By reading, there is one more cost: each part of a split bucket is followed back over the records that they all share. So a bucket that was prepared for it can have those read up to 48 times. That was not measured.
