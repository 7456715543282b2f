# B1001. A moved member's old machine let another member vote on an old backup

## How it showed

Report `members/01`. Found by a tester (a model), on real processes at `3a3940b7`. The old machine booted again, and another member returned on a backup while the new machine was cut off. About 20 heights were confirmed twice, against P90.

## Cause

A starting member must hear everyone who may hold its promises. Answers were filed by key, so the old machine's counted for the new one.
A sibling was found by reading: a member that the logs show without a vote was not waited for, though during a move it can get its vote from a minority of the old voters.

## Fix

Answers are filed by key and address. While the voters are even in number, every member must answer. A machine takes no part if the newest log has its key at an address that does not lead to itself, and the status says so.

## Tests

`TestAMovedMembersOldMachineVouchesForNoBackup` has both cases, and was seen to fail without the fix.

## Cost

A restart during a move among three waits for the moved member. Two machines behind one DNS name still cannot be told apart.
