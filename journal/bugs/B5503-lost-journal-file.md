# B5503. One lost file of one member's journal stopped finality, and was blamed on a thief

**Fixed.** Members compare what their journals hold. One that has lost an unsettled block is named, and leaves the lead to the others.

## How it showed

A model, as a tester, found `again/09` on real processes. A standby lost the file of an unfinal block, and was handed the lead. Nothing was certified, and the watcher was told to adopt the block or revoke the key.
A lost last file before `Decisions` also left a member with the right count of entries and an old tip. The first fix only compared that too.
Another model, as a tester, then showed that such a member built on a branch that had been unwound, before it could pass the lead on.

## Cause

A journal takes any gap for one that an import has left below finality.

## Fix

See [`holdings`](../../sequencer/group/holdings.go). The member goes on voting, and is fit again once the block is settled or final.
A lost tip needs no comparison. The log gives that entry again, as it does [`Decisions`](B5502-old-decisions.md). If the log has forgotten it, the snapshot shows the loss, and the member does not start.
The same tester showed that a snapshot of `695a081f` does not, so a starting member also compares its tip with those of the upgraded members.
For any other file, stopping was rejected: two members with one lost file each would stop the chain, and a member whose nodes are all behind cannot be sure that a gap is above finality.

## Tests

`TestAMemberThatHasLostAFileIsNamedAndLeavesTheLeadToOthers` loses the oldest and a middle file, and `TestAMemberThatHasLostTheFileOfAnUnwindNeverLeadsFromTheOldTip` the last. Both were seen to fail without their fixes. The testers' scripts pass.

## Cost

Each member walks its unfinal headers once a second. One that is given the lead keeps it for about a second, in which a watcher's call can be refused. If every member lacks the block, it takes `adopt`.
