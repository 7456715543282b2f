# B1432. A file of buckets that was swapped with another was deleted

## How it showed

Reports `t-store/02` and `t-final/03`. Found by two testers (models), on real processes. A `.pages` and an `.extents` file had each other's names. The node took one copy of the pages for damaged, wrote them anew, and deleted the file that held its buckets (P13).
After a first fix that still happened to a node that had once been killed, which lost from a third to nearly all of its state.
After a second it still happened to a directory that `3a3940b7` had written, in 6 of 40 swaps (report `t-fixc/04`, by a third tester).

## Cause

[B1421](B1421-swapped-files-of-the-state.md) knew a file by its length in the manifest. But a checkpoint appends its manifest to the pages after it has listed them, and a crash leaves a tail on any file.
A crash also leaves files that the manifest does not list. A start deleted those, and replaced a bad copy of the manifest, without a look at what they held.

## Fix

The first fix allowed for the appended manifest, and so missed the tails.

The manifest now lists a sample of each file: the place and the checksum of the first 256 bytes of its last record. Before a start deletes or replaces anything, it looks for the missing samples in all the other files of the state.
The log takes the sample as it appends, so a checkpoint reads nothing. A file's first bytes would not do, since the sweep may begin two files with the same bucket.

An earlier release ignores the samples, and drops them. The second fix went by lengths there, and so missed the tails again.
A start now works those samples out (`derivedsamples.go`). It reads the tree and the history under the present names, until it has met a pointer into each file whose length leaves a doubt. The file that has those bytes is the one.
Trusting a length more was the other choice. But files of one length are common under a regular load, and a wrong guess would spoil a sound state.

Of 1,919 swaps in a killed state without samples, 307 cost keys before, and none does now. In 85 the store still reports damage, and its salvage lacks nothing. Deleting, emptying, halving or zeroing each of the 121 files made it rename none.

## Tests

In `statedb`, `TestFilesOfEveryKindGetTheirNamesBackFromAFileOfBuckets` failed without the first fix. `TestSwappedFilesGetTheirNamesBackThoughACrashHasLeftATail`, `TestAnyTwoFilesThatAreSwappedAfterACrashGetTheirNamesBack`,
`TestAFileUnderANameThatIsNotListedIsNotDeleted` and `TestSwappedFilesOfOneLengthGetTheirNamesBack` failed without the second. `TestTheFilesOfAnEarlierReleaseAreKnownByTheirLengthsAndThenGetSamples` holds the upgrade.
`TestASwapOfAnyTwoFilesOfAnEarlierReleaseCostsNothing` failed without the third.

## Cost

A start reads 256 bytes of each file whose length leaves a doubt. The manifest has some 50 more bytes for each.
Until its first checkpoint after an upgrade, a start may read the pages and the history up to three more times, if nothing points into a doubtful file.
