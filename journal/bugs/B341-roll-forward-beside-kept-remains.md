# B341. Rolling a repaired state forward could fill the disk beside the damaged one

## How it showed

Found by a reviewer of the fix of B323.

In a review of [B323](B323-kept-remains-fill-the-disk.md), a simulated disk reported 1 KiB free after the last chunk. The node rolled its state from block 70 to block 80 before it deleted the remains. The test's disk refuses no write, so what a full one does was not seen.

## Cause

`OnDisk.Import` checked for room, and `OnDisk.FinishImport` did not.

## Fix

The room is checked before every block of the roll. The reserve is that of a replay, which also writes whole windows of blocks: 1 GiB or the damaged state's size if that is less, and at least a quarter of that size. With less free, the remains are deleted.

## Tests

`stages.TestBugRollingForwardTakesTheRoomOfADamagedStateThatWasKept` is the first case, and in `storage.TestRemainsGiveWayWhenTheDiskRunsShortAmidARollForward` the disk runs short at the third block. Both failed before the fix, and pass. No real disk was filled.

## Cost

While remains are kept, each block of a roll asks how much of the disk is free. Not measured.

## Review

A tester who did not write the fix read it, and found nothing. Real nodes repaired a state of about 50 MB on ext4 with 45 to 90 MiB free, through kills and power cuts, also while they borrowed files from the remains.
None filled its disk or hung, and no remains were left at the end. No run was made to run short in the middle of a roll; only the unit test has that.
