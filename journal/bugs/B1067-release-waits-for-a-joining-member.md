# B1067. After a release every block waited for a member that was still catching up

## How it showed

Report `t-signers/05`. Found by a tester (a model) on real processes. One of three was dead, its replacement was catching up slowly, and another restarted. After the release nothing was confirmed (P91, N70). The fix of B1010 caused it, and no release had it.

## Cause

A release gave a vote to every member that answered. That made four voters, so a block needed the new one.

## Fix

A member without a vote gets none if a voter that answers has both a later log and a longer journal, and the others are a majority of the group without it.

## Tests

`TestAReleaseGivesAJoiningMemberAVoteOnlyIfTheGroupNeedsIt` was seen to fail without the fix.

## Cost

None.
