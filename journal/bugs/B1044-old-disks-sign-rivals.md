# B1044. A group whose majority returned on old disks signed rivals of confirmed blocks

**A limit.** A restored group signs no rival of a block that a peer of its nodes has. [One that no reachable peer has is lost](../../docs/limits.md#a-majority-of-signers-on-old-disks).

## How it showed

Reports `record/22`, `K7`. Found by a tester (a model) on real processes. Two of three machines were restored from backups, and the group signed other blocks at heights that it had confirmed (P90).

A developer (a model) later restored all three while their one outside peer was paused for 40 s, and saw 35 heights confirmed twice. With the present rule that run had none.

## Cause

A new leader trusted the journal, and signed before its node had heard any peer.

## Fix

A member is *current* once it has committed an entry that was made after its start. Unless a majority is, the journal is in doubt. A leader then needs its own node to have heard its peers for 5 s.
It gives the other members' nodes 15 s from its own start to hear theirs, and signs nothing while any knows of a better block. The member whose node has that block carries on from it. [The design](../fitness-to-lead.md) has the options.

The members' nodes are no witnesses for each other. Each node saves the identities of its last eight peers, and tells its signer those and the ones that it hears.
If they have had a peer outside the group and hear none, the leader waits without a limit, and the status says so. A release or `AllowIsolated` ends that wait. [There is none](B1622-wait-for-a-witness-misjudged.md) if all their nodes have kept running.
A signer or a member's node of `3a3940b7` is refused, since the first does not wait, and the second would pass for an outside peer.
If they remember no outside peer, the leader takes all 15 s unless some node has more peers than the group has other members.

What is left cannot be fixed.

- If no machine has the block, every input of the group is the same as after a plain restart, after which it must go on.
- Let one outside peer answer without the block, while another is silent. In one history the silent one has a lost block. In another the disks are current, and it has left for good. The group's inputs are the same for as long as the silence lasts.
  To wait in both would let any stranger that was once a peer stop the chain at the next restart, against P91 and promise 5.
- Even that would not be enough. A node that first became a peer after the backup is on no disk of the group, so nothing says to wait for it.

Pins name the peers that will not leave, so nodes with pins wait for a majority of those, however long that takes.

## A failed attempt

The others had to hear more strangers than there were members' nodes of `3a3940b7` with few peers. That [stopped a sound group](B1952-mixed-nodes-wait-beside-sentries.md) for all of 70 s, in two runs of two, where it had taken 16 s. It was undone.
A new node that hears two strangers, beside two old ones with two peers each, may be hearing those two or two sentries. To exempt pins would leave the stop for nodes that have none and cannot reach each other.

## Tests

`TestAGroupOnOldDisksSignsNoRivalOfABlockThatAPeerOfAnyOfItsNodesHas` was seen to fail without the fix. `TestAGroupIsNotCurrentFromAMajoritysRestartUntilItsNextEntry` holds the evidence, and `TestAGroupWhoseNodesMayHearOnlyEachOtherWaitsLongerForAWitness` the longer wait.
`TestAGroupThatHearsOnlyItselfWaitsForAFormerPeerHoweverLongThatIsSilent` was seen to fail without the unlimited wait. `TestAGroupWaitsForNoPeerOutsideItUnlessItHasHadOne` holds the other side, and `TestANodeTellsOnlyItsSignerOfAPeerThatItHadBeforeARestart` the node's part.
`TestAMembersNodeOfAnEarlierReleaseIsRefusedAndIsNoWitness` was seen to fail without the refusal. The outside check's `group-restore` has the wait on real processes.
`TestAGroupOnOldDisksReplacesOnlyTheBlockThatNobodyHas` holds the limit.

## Cost

After a majority has restarted with its nodes, the first block comes about 5 s later, or 15 s if a member's node stays down or none has more than two peers (four in a group of five). A group whose nodes have lost all their outside peers then needs a new one, or `AllowIsolated`.
