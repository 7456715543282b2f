# B1825. A new leader whose node was cut off let a node go live with old finality

## How it showed

Report `t4-group/06`. Found by a tester (a model) of the group's runbooks, on real processes. A member came back with its node cut off, and was handed the lead at once. A new node beside it answered `finalized` from block 5 for under a second, though block 50 was final before its start (P72).

## Cause

Only [a standby's challenge](B1063-standby-names-old-finality.md) had to name the latest finality, and only the leader's node said what that is.

## Fix

Every challenge, the leader's too, is held to the highest certificate that any member has shown.

## Tests

`TestALeadersOwnChallengeIsTakenOnlyWithTheOtherMembersFinality` was seen to fail without the fix. The tester's case passes.

## Cost

A node that starts beside a leader's node that is cut off may wait 10 s for its proof, as beside a standby's.
