# B1044. A group whose majority returned on old disks signed rivals of confirmed blocks

**Partly open.** A confirmed block that no reachable peer of the members' nodes still has gets a rival.

## How it showed

Reports `record/22`, `K7`. Found by a tester (a model) on real processes. Two of three machines were restored from backups, and the group signed other blocks at heights that it had confirmed (P90).

## Cause

A new leader trusted the journal, and signed before its node had heard any peer.

## Fix

A member is *current* once it has committed an entry that was made after its start. Unless a majority is, the journal is in doubt. A leader then needs its own node to have heard its peers for 5 s.
It gives the other members' nodes 15 s from its own start to hear theirs, and signs nothing while any knows of a better block. The member whose node has that block carries on from it. [The design](../fitness-to-lead.md) has the options.

What is left cannot be fixed. If no reachable machine has the block, every input of the group is the same as after a plain restart, after which it must go on. A standby's node that hears its peers only after those 15 s is too late in the same way.
Nodes without pins count each other as peers, so a peer that was paused for 12 s once came too late. The leader therefore takes all 15 s unless some member's node has more peers than the group has other members.
No wait is long enough: until a silent peer speaks, the group's inputs are the same as if that were gone for good, and then P91 requires it to go on. Nodes with pins wait for a majority of those, however long that takes.

## Tests

`TestAGroupOnOldDisksSignsNoRivalOfABlockThatAPeerOfAnyOfItsNodesHas` was seen to fail without the fix. `TestAGroupIsNotCurrentFromAMajoritysRestartUntilItsNextEntry` holds the evidence, and `TestAGroupWhoseNodesMayHearOnlyEachOtherWaitsLongerForAWitness` the longer wait. `TestAGroupOnOldDisksSignsNoRivalOfABlockThatNobodyHas` is expected to fail.

## Cost

After a majority has restarted with its nodes, the first block comes about 5 s later, or 15 s if a member's node stays down or none has more than two peers (four in a group of five). A group whose nodes have lost all peers then needs `AllowIsolated`.
