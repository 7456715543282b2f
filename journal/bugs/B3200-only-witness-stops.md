# B3200. A restored group forgot a confirmed block when the only node that had it stopped

**Fixed.** While its journal is in doubt, a member remembers the best header of each member's node that falls silent.

## How it showed

A tester (a model) put back a test that had gone with [the choice of a branch](B1621-restore-loses-a-lighter-branch.md), and gave its lost branch the weight that it now has.
A majority is restored. One member's node has the later blocks, and the others wait for those. That node then stops. The group signed rivals at once, 457 in a minute (simulated), though it had just named the block (P90). Real processes did the same, in one run of one.

## Cause

A leader went by what the other members' nodes said last, and a node that is down says nothing. `28fb20fa` remembered lighter branches, but not a heavier header. Every lost block is now the heavier.

## Fix

Each member keeps the best header of every member's node, by that node's key. The wait ends when the node answers again, the block arrives, a later certificate comes, or the operator overrules the header.
It is kept in memory only. Once all members have restarted too, nobody knows of the block, which is [the limit](../../docs/limits.md#a-majority-of-signers-on-old-disks).

## Tests

`TestAGroupKeepsWaitingForABranchWhoseOnlyNodeHasStopped` was seen to fail without the fix. `TestAGroupWaitsForNoBranchThatANodeHasStoppedShowing` holds the other side.
With the fix real processes waited, and went on once the node was back, or after `overrule` (one run each).

## Cost

If that node is gone for good, the group waits for `overrule`, which the status names.
