# B341. Rolling a repaired state forward can fill the disk beside the damaged one

**Open.** A node without a `--checkpoint` keeps `state/damaged/` while it rolls a repaired state forward, however little of the disk is free, and so may fill it. Room for a second state avoids it.

## How it showed

Found by a reviewer of the fix of B323.

In a review of [B323](B323-kept-remains-fill-the-disk.md), a simulated disk reported 1 KiB free after the last chunk. The node rolled its state from block 70 to block 80 before it deleted the remains. The test's disk refuses no write, so what a full one does was not seen.

## Cause

`OnDisk.Import` checks for room, and `OnDisk.FinishImport` does not.

## Fix

None is in the code. A trial made the same check at the start of `FinishImport`. This bug's test and those of B320 to B323 passed with it, and no others were run. A long roll can need more than the reserve, so the check should also be made between its blocks.

## Tests

`stages.TestBugRollingForwardTakesTheRoomOfADamagedStateThatWasKept` shows it.

## Cost

None, since nothing has changed.
