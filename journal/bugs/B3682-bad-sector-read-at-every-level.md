# B3682. A long read of pages that met a bad sector was tried again at every level

**Fixed.** The parts of such a subtree are read without looking ahead.

## How it showed

A tester (a model) made one sector unreadable inside each long read of a small tree, in turn. Nothing was lost, as the mirror had it. But opening tried the sector up to 19 times, and a disk may take seconds over each. No release had this.

## Cause

A read ahead that failed left no trace, so each subtree below tried its own.

## Fix

It leaves an empty stretch. **Up to 16 tries remain**, since a failed batch of records is read again singly, and each record that the sector touches is tried before its mirror.

## Tests

`TestABadSectorInALongReadOfPagesLosesNothingAndIsReadFewTimes` fails without the fix.
