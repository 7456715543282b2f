# B1551. After a majority's restart, a member could still publish a rival of a lost block

## How it showed

Found by a developer (a model) in a run of CI, in which `TestADeposedLeadersBlockThatCommitsAfterAReleaseIsDroppedUnpublished` failed once under the race detector.

## Cause

The publisher read the journal's tip, and judged it later. If the journal had moved to the node's block by then, that block passed for the group's own, so the old tip no longer looked like its rival.
The fake log also called a standby current before it had the entry.

## Fix

While the group is in doubt, the publisher reads the tip again after its check, and starts anew if that has moved. The group must be current both before and after the first read. The fake is current only once all its members have the entry.

## Tests

That test, which then passed 1,800 times under the race detector. A review of the change to the fake found that a real standby could do what the old fake did, which is [B1612](B1612-standby-current-without-the-entry.md). With that fixed, the fake is faithful.

## Cost

None.
