# B1621. A restored group lost the confirmed blocks that followed an `Unwind`

**Fixed.** Each block outweighs all that its signer has signed, so a confirmed block is never on a lighter branch.

## How it showed

A tester (a model) of the runbooks suspected it from the code, and a developer (a model) showed it on real processes. At height 34 the signers' directories were backed up. The group unwound 20 blocks, and confirmed three.
The directories were restored while the nodes ran on. The group built on block 34, and the three blocks were lost (P90). With 30 blocks in place of three, none was.

## Cause

A group that may have lost entries [asks its nodes](B1613-release-replaces-confirmed-blocks.md) for their head and their best header. Both are of the heaviest branch, and the blocks after an `Unwind` were the lighter until the caller had added enough weight.

## A failed attempt

At `28fb20fa` a node told its signer of its other branches, and a restored group waited until its operator chose one by a certificate. That took 175 lines, and still lost the branch in five ways:
if the members' nodes were restored too, had dropped the branch, or were down, if its dates misled, or if it forked below what the journal covered. No rule could do better, since two histories can leave nodes with the same tree.

## Fix

The sequencer raises a block's weight above the high-water mark. The last confirmed block is then the best that any node can hold, and a peer tells its best header anyway. The choice of a branch is gone. [The design](../signing-rules.md) has the options.

A member of `28fb20fa` still signs lighter blocks while it leads.

## Tests

`TestARestoredGroupCarriesOnFromItsLastConfirmedBlockAfterAnyUnwinds` runs 200 random histories on a fake clock. Without the fix 4 lost a block and 65 stopped, and with it none did.
`TestNodesFollowTheFirstBlockAfterAnUnwind` holds the rule. The outside check's step `lost-unwind` restores whole machines: it lost confirmed blocks on three seeds of three without the fix, and on none with it.

## Cost

A branch that is signed in bulk shows first as a reorg to its first block, so a node's height falls for a moment.
