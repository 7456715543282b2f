# B1011. A release refused a majority on empty disks, which the runbook told the operator to use

## How it showed

Reports `signers/07` and `record/04`. Found by a tester (a model), on real processes at `3a3940b7`. One of three was gone, the other two had lost their directories, and neither `release` nor `init` was taken. That broke N70 and N71.

## Cause

A release only lowered what members wait for. With no log at all there was nothing to elect a leader by.

## Fix

If all who answer are empty and have the same list, a release writes that list as the first entry. The sequencer then carries on from its node's head. The entry's term is the Unix time, so the missing member's log cannot outrank it.

## Tests

`TestAReleaseFoundsTheGroupAgainOnAMajorityOfEmptyDisks` was seen to fail without the fix. The step `release-empty` does it on real processes.

## Cost

A release can also found a group that was never founded.
