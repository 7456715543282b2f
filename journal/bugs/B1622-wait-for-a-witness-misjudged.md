# B1622. A restarted group took its own node for a witness, or waited for one without need

## How it showed

Found by a tester (a model) of the fix for [B1044](B1044-old-disks-sign-rivals.md), on real processes.

- `t-fixb/01`: all machines were restored while their one outside peer was cut off. One signer then stopped, and the others signed rivals of confirmed blocks (P90).
- `t-fixb/02`: a group with no other nodes replaced a member. After a later restart of the signers alone, it waited for the old member's node without end (P91). The fix had caused that.

## Cause

The leader knew which nodes are the members' only from their latest reports. So the node of a member that had stopped passed for an outside peer, and one that was down might have been the peer that they missed.
The wait also took no account of whether any node could have lost a block.

## Fix

Each member remembers every node that a member has named as its own, in the file `NODES` in its `Dir`. Such a node is no witness, and is not missed once its member is replaced, or it has a new key.

Each node says whether a block has covered a nonce of its present run. Blocks leave the group only through its nodes. So if all of them say that, none has been restored since the last block, and no outside peer is waited for.
A majority would not do, since the last leader's node may be the only one that had a block.

A leader notes no new node for as long as it leads. A tester (a model) of this fix saw that, and could not turn it into a loss.

Two cases stay with B1044. A member's node that has never been named, and whose signer is down or runs `3a3940b7`, still counts as a peer that answers.
And if the nodes restart too, an outside peer that has left for good cannot be told from a silent one that has lost blocks, so the group waits, and its status says what to do.

## Tests

`TestAMembersNodeIsNoWitnessOnceItOrItsSignerHasStopped`, `TestARestartedGroupWaitsForNoNodeThatWasAMembers` and `TestAGroupWaitsForNoFormerPeerIfNoneOfItsNodesHasRestarted` were seen to fail without the fix.

## Cost

If a former member's node runs on as the group's only other peer, a restored group does not wait for it.
