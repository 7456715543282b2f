# B1002. A removed member on an empty disk let two others go on without the newest blocks

## How it showed

Report `members/02`. Found by a tester (a model), on real processes at `3a3940b7`. One member was off during a replacement, and another returned on a backup from before it. With the removed member they made the old group again, and confirmed about 20 heights twice, against P90.

## Cause

The list in the settings was heeded only if it was longer than the log's. After a replacement it has the same length.

## Fix

A starting member must hear everyone in its list too. That alone would stop a group that restarts before its lists are updated. So the log's state file now remembers former voters, and one that has left is not waited for unless some disk is empty.

## Tests

`TestARemovedMemberOnAnEmptyDiskVouchesForNoBackup` was seen to fail without the fix. `TestAWholeGroupRestartsWithListsThatStillNameARemovedMember` holds what worked before.

## Cost

The state file has a new field, which `3a3940b7` ignores, and one more write for each change of members. A list that names a member who left before the upgrade must be updated before the whole group restarts.
