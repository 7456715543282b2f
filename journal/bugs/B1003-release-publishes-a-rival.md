# B1003. After a release the group published a rival of a confirmed block, and stopped

## How it showed

Report `members/03`. Found by a tester (a model), on real processes at `3a3940b7`. A leader was cut off, the others went on and lost their disks, and the operator released the group. That broke N71.

## Cause

The old leader's log ended with a block that no majority had saved. The release committed it, every member handed it to its node, and none would adopt a head on another branch.

## Fix

The release cannot drop that block, since in another history it was confirmed and this is its only copy. So it commits, but while the journal is in doubt no member publishes a tip that its node's chain beats, and the leader adopts that chain.

The first fix ended the doubt once a majority had gone on. On real processes a member that came back empty then published the block while it caught up through it. A standby now doubts until it is current itself.

## Tests

`TestADeposedLeadersBlockThatCommitsAfterAReleaseIsDroppedUnpublished` and `TestAStandbyThatHasRestartedIsNotCurrentThoughTheOthersAre` were seen to fail without their fixes. The job `group-behind` found the second case.

## Cost

An engine may be given that block, and is then rewound.
