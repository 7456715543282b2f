# B845. A snapshot's test no longer showed that the base may not move

## How it showed

Found by a tester of the fix of B503, by mutation. `snapshot.TestASnapshotEndsAboveTheCheckedRootsOnlyIfTheBaseMayMove` passed with `MayMoveBase` always true. The node itself was right.

## Cause

The snapshot was waiting for the next block, and so did not end for another reason than the one that was tested.

## Fix

The test supplies that block before its first half.

## Tests

It fails again with that mutation.

## Cost

None.

## Review

A tester who did not write the change ran the test with `MayMoveBase` always true. It fails, and passes without that mutation. Its second half is as strict as before, by reading.
