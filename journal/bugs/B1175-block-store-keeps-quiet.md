# B1175. The block store said nothing of a deleted head record, nor at its close of a failed write

## How it showed

Report `record/07`, by a tester (a model): the record was written again, and nothing was logged, against P13. A review (by a model) found by reading that a write which fails during a stop could end in exit code 0, against P11.

## Cause

The copies had no way to report. `Close` passed over an earlier failure.

## Fix

A copy that is written again is reported as damage. `Close` returns the failure.

## Tests

`TestACopyThatIsDeletedUnderAnOpenStoreIsReported` and `TestCloseReturnsAnEarlierFailureToWrite`. Seen to fail without the fix.

## Cost

None.
