# B1000. Moving members left one voter, which confirmed blocks alone

## How it showed

Reports `reports/01` and `signers/14`. Found by a tester (a model), on real processes at `3a3940b7`. After two moves in a row, one member of three confirmed blocks, and about 19 were replaced when it lost its disk. Two of five could do the same. That broke P90 and P91.

## Cause

A move removed the member and added it again without a vote. Raft counts its majority among voters, and only `remove` checked how many were left. Two additions to three, or a removal during a move, lowered the majority in the same way.

## Fix

Members change one at a time: while one has no vote, a command for another is refused, and so is a move among four or six. A move now takes the vote and keeps the seat, so an interrupted one leaves the group's size in the log.
A leader also confirms nothing under a roster that breaks the rule, which `3a3940b7` may have written, until another member has joined. [The design](../group-membership.md) has the options.

## Tests

`TestNoOtherMemberChangesWhileOneHasNoVote`, `TestNoMemberOfFourIsMoved` and `TestALogThatWasLeftWithOneVoterConfirmsNothingUntilAnotherJoins` were seen to fail without the fix. The step `hasty-moves` of `lab/outside/group.py` does it on real processes.

## Cost

A script must wait for `following` between two changes. Each command commits one more empty entry. A sole voter from `3a3940b7` still commits what was in its log before the upgrade.
