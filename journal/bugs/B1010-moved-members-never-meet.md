# B1010. After two members moved, no command got the group going

## How it showed

Report `reports/02`. Found by a tester (a model), on real processes at `3a3940b7`. All three ran on sound disks, two or three of them at new addresses. That broke P91, N69 and N70.

## Cause

Changing an address needed a leader, and a leader needed the addresses. A sibling: if one of three was lost while another was moving, the moved one could never get its vote.

## Fix

A release now writes a roster that gives each running member a vote where it runs, and the status names that way out. It is not automatic, since the old machines may only be cut off. [The design](../group-membership.md) has the options.

## Tests

`TestAReleaseFindsAWholeGroupAtNewAddresses` and `TestAReleaseGivesAMovedMemberTheVoteThatAMajorityNeeds` were seen to fail without the fix. `TestAReleaseCanBeRepeatedAfterAPowerCutAtAnyOfItsSyncs` and the step `broken-release` interrupt it.

## Cost

Such a release needs every running member to be upgraded, and raises the term to the Unix time.
