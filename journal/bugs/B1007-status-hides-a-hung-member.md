# B1007. The status called a group healthy while a member saved nothing

## How it showed

Reports `signers/04`, `spec/06` and `t-group/05`. Found by a tester (a model), on real processes at `3a3940b7`. A follower with a hung disk or a closed port was 200 entries behind, and the status named no problem. The next planned restart stopped the chain. That broke N64 and N65.

## Cause

Heartbeats and reports are answered without the disk, and nothing compared a member's journal with the others'. A leader with a hung disk also went on claiming the lead, since Raft's loop could not hear of its successor.

## Fix

A member reports a write that has hung for 3 s, and entries that it has lacked for 7 s since a survey showed them. It denies that it leads while a write hangs. Its status names a leader that does not reach it.
The 3 s are now for each file, so that a batch on a slow disk is no stall.

## Tests

`TestTheStatusNamesAFollowerWhoseDiskHangs`, `TestTheStatusNamesAFollowerThatFallsEverFurtherBehind` and `TestALeaderWhoseDiskHangsStopsClaimingTheLead` were seen to fail without the fix. `TestAMemberWhosePortIsClosedDoesNotCallTheGroupHealthy` holds the closed port.

## Cost

None. A hung disk shows only once there is something to write.
