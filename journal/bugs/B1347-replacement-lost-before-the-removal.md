# B1347. Two sound members of three could not be released if the third's replacement was lost too

## How it showed

A tester (a model) suspected it by reading, and a developer (a model) showed it with members in one process. One member was dead, and its replacement died after it had got its vote and before the `remove`. No command got the other two going (P91).

## Cause

A release needed three of the four voters, though two are a majority of the group.

## Fix

If just half of four or six voters answer, a release drops one silent member, by preference one that is not in the list of the member that is asked. Every majority of those voters included one that answers.
A refusal also says to try another member. After a restore, logs from before a member joined make the others refuse it, so it cannot even pass the command on.

## Tests

`TestTwoOfThreeAreReleasedIfALostMembersReplacementIsLostToo` was seen to fail without the fix.

## Cost

Each half of four could now be released by itself. As ever, a release rests on the operator's word that the others stay off.
