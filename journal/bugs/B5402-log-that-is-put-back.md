# B5402. A log of blocks that was put back was deleted, or never read

**Fixed.** Each start uses the sound records that the node wants and its index lacks.

## How it showed

A model, as a tester, found it on real processes (`tools/09`). An archive started once without one of its logs, and named the file. The operator put it back.
An old log was never read again. The newest was deleted, with over 40 confirmed blocks.

## Cause

The first start saved a manifest that gave the log no bytes, or left it out. Later starts looked only for files that were too short, and took an unlisted log for one that had been pruned just before a crash.

## Fix

The loss is not recorded anywhere new, so a loss that an earlier release has met is covered too. A start looks in three places: an unlisted log, the bytes beyond a file's listed length, and the files that cover heights which are known to be lost.
If a whole batch there has a sound record that the node keeps and the index lacks, the pages of that file are built again from all files in order. So a later deletion still holds.
An unlisted file that does not begin as this store's does is left alone.

## Tests

`blockstore.TestASegmentThatIsPutBackIsUsedAgainThroughAnyPowerCut` has a kept file, an old log and the newest, each missing, emptied, cut short or with a zeroed sector. Ten of its twelve cases failed without the fix.
So did `TestAnotherStoresLogIsNeitherUsedNorDeleted`. The tester's script passes.

## Cost

A start reads the frames of the last batch before each earlier kill. While blocks are known to be lost, it also reads the frames of the files that cover the highest eight pages of those heights, by estimate a second for each page of full blocks.
A file of the listed length with lower heights is found once the higher ones are repaired, or if `MANIFEST` is deleted.

## What is left

A log that the node had pruned is not used ([B5419](B5419-pruned-log-is-deleted-again.md)). A bad sector in the newest log needed [a fix of its own](B5420-replayed-log-is-not-read-again.md).
