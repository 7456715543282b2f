# B3725. A group that was released on empty disks signed nothing, if its chain had a rules record

**Fixed.** A release takes the format that the running members know.

## How it showed

A tester (a model) ran `group.py --rules-key` on real processes, with the step `release-empty` after a rotation. One member of three was gone, and the others had lost their group directories.
The release succeeded, but the chain stood still until the run was given up after 90 s (P91). The status said that the missing member might be of `28fb20fa`. On a chain without a record, `settle` would be refused in the same way.

## Cause

An empty directory has format 1, which rose only once every member had answered. The leader signs nothing until the journal has its node's record, and that entry needs format 3.

## Fix

The operator has said that the missing members stay off, so each released member leaves them out. One of `28fb20fa` that comes back is refused until it is upgraded.
A model, as a reviewer, listed that as K25, since a new kind of entry must wait for every member. It is not counted as a bug: a release gives the missing members up, and the runbook has their directories emptied.

## Tests

`TestAGroupThatIsReleasedOnEmptyDisksWaitsForTheFormatOfNoMissingMember` was seen to fail without the fix.
