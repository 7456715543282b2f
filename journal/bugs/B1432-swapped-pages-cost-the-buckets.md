# B1432. A file of buckets that was swapped with another was deleted

## How it showed

Reports `t-store/02` and `t-final/03`. Found by two testers (models), on real processes. A `.pages` and an `.extents` file had each other's names. The node took one copy of the pages for damaged, wrote them anew, and deleted the file that held its buckets (P13).
After a first fix that still happened to a node that had once been killed, which lost from a third to nearly all of its state.

## Cause

[B1421](B1421-swapped-files-of-the-state.md) knew a file by its length in the manifest. But a checkpoint appends its manifest to the pages after it has listed them, and a crash leaves a tail on any file.
A crash also leaves files that the manifest does not list. A start deleted those, and replaced a bad copy of the manifest, without a look at what they held.

## Fix

The first fix allowed for the appended manifest, and so missed the tails.

The manifest now lists a sample of each file: the place and the checksum of the first 256 bytes of its last record. Before a start deletes or replaces anything, it looks for the missing samples in all the other files of the state.
The log takes the sample as it appends, so a checkpoint reads nothing. A file's first bytes would not do, since the sweep may begin two files with the same bucket.

An earlier release ignores the samples, and drops them. So the first start after an upgrade goes by lengths, and takes samples from the files.

## Tests

In `statedb`, `TestFilesOfEveryKindGetTheirNamesBackFromAFileOfBuckets` failed without the first fix. `TestSwappedFilesGetTheirNamesBackThoughACrashHasLeftATail`, `TestAnyTwoFilesThatAreSwappedAfterACrashGetTheirNamesBack`,
`TestAFileUnderANameThatIsNotListedIsNotDeleted` and `TestSwappedFilesOfOneLengthGetTheirNamesBack` failed without the second. `TestTheFilesOfAnEarlierReleaseAreKnownByTheirLengthsAndThenGetSamples` holds the upgrade.

## Cost

A start reads 256 bytes of each file whose length leaves a doubt. The manifest has some 50 more bytes for each.
