# B3663. `tessel rules show` called an unsigned copy of a record signed

**Fixed.** It counts the signatures of the file that it was given.

## How it showed

An independent tester, a model, found it before any release. With a genesis file that held the same record, a copy with one of two signatures was said to have enough.

## Cause

The check was skipped for the genesis's own record, whose hash leaves out the signatures.

## Tests

`TestARecordIsMadeAndSignedWithNoNode` has the case.
