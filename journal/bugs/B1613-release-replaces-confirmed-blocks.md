# B1613. After a release or a restore, a deposed leader's blocks replaced confirmed ones, or the chain stopped

## How it showed

Found by a tester (a model) of the runbooks, on real processes. In each case a majority had lost entries of the journal.

- `t-ops/02`: a deposed leader's unconfirmed blocks outweighed the confirmed ones. The members published them, and every node left the confirmed blocks (P90).
- `t-ops/03`: members published such a block before their nodes had heard a peer, and the chain then stopped (P91, N71).
- `t-ops/04`: the lost entries held an `Unwind`. The group never carried on from the network's head (P91).

## Cause

Each member's publisher judged for itself, by its node's best header alone, and only if that was the heavier. The leader adopted a head on another branch only if that was the heavier, and if the node had never seen the journal's branch.

## Fix

While the journal is in doubt, no member hands over a block that its node lacks. A leader does so once it has passed [the checks of its witnesses](B1044-old-disks-sign-rivals.md), and a standby once the group is current.
Those checks now go by the fork, and not by weight. The group moves to any head of its node that the journal has never had, and that is no ancestor of its tip. It waits while a member's node knows of such a block that the leader's has not applied.

To give each publisher the test for its own node's peers was rejected, since the lost block may be known only to another member's node.

## Tests

`TestADeposedLeadersHeavierBlocksReplaceNoneThatAreConfirmed`, `TestARestoredGroupPublishesNothingBeforeItsNodesHaveHeardTheirPeers` and `TestAGroupThatHasLostAnUnwindCarriesOnFromTheBranchThatFollowedIt` were seen to fail without the fix.

## Cost

A standby that has restarted hands its node nothing until the next block, and none does while a majority runs `3a3940b7`. Their nodes then get blocks from their peers.
The dropped blocks still count for the high-water mark, so starting nodes wait until the chain outweighs them.
