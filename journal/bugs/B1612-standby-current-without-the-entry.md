# B1612. After a majority's restart, the one member that had kept running could vouch for a tip that the group had left

## How it showed

A developer (a model) found it while reviewing [B1551](B1551-publisher-races-a-move.md), and showed it on three members in one process.
A standby called the group current, though it lacked the entry that had made the others so. If that entry leaves a deposed leader's block, the standby's publisher would hand over a rival of a confirmed one (P90). That last step was not run.

## Cause

A standby had to be current itself. One that had not restarted always was, by entries from before the others' restart.

## Fix

Another member counts as current only once this one, too, has applied an entry beyond the bound that the other learnt at its start.

## Tests

`TestAStandbyThatNeverRestartedIsInDoubtUntilItHasTheEntryThatMadeTheOthersCurrent` was seen to fail without the fix.

## Cost

A standby that is behind asks its node before it hands over each block.
