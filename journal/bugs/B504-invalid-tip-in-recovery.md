# B504. A reorg ended recovery below the former head if the saved tip was invalid

## How it showed

Found by a tester of the fix of B406, on real processes. A node at block 151 saved heavier blocks with wrong roots, and was killed before it had judged them. Valid ones came during the next recovery, and its first status had head 20, against P8 and P40. It gave no answer there.

## Cause

Recovery took the saved tip for the former head. Once that was rejected it made for a chain that was not saved yet, and the idle state ended it.

## Fix

If the saved tip is gone or ruled out, recovery makes for the best block that it can reach with saved blocks alone.

## Tests

`stages.TestRecoveryRegainsTheFormerHeadIfTheSavedTipIsInvalid` fails without the fix.

## Cost

In that case each step of recovery walks the branches in memory.

## Review

A tester who did not write the fix reran the case on real processes. The first status was at least as good as the former head in 7 runs of 7; in 4 of those the second kill came during recovery, as the case needs. The commit before had head 20 in 2 runs of 2. The test fails with the change taken out. Reading the code showed no way around it.
