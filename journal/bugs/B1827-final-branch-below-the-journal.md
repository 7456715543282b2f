# B1827. A group stopped for good when finality chose a branch from before its journal

**Fixed.** Whether finality has ruled out a tip is asked of the signer's own state, which knows its chain above finality.

## How it showed

A developer (a model) met it on real processes, while testing [B1621](B1621-restore-loses-a-lighter-branch.md). A group had carried on from its nodes' head, as it does after a takeover, a release or a restore. A certificate was then forced for a branch that forks below that block. Every member said that its node lacks a block, and none signed (P91).

## Cause

The group moves to the node's head if its journal shows that the tip does not descend from the final block. The journal lacked the headers in between.

## Fix

A leader whose node has left that block follows its parents through the node's removed headers, and moves if they pass the final block by.

A node serves those only if it has applied them since its start, and without them it answers just as a node that is behind. So the signer first asks its state: if that has the tip, and another block at the final block's height, the tip is ruled out.
Only a member that has lost its state too depends on its node's headers, and the lead passes to one that has not.

## Tests

`TestAGroupMovesToAFinalBranchThatForksBelowItsJournal` was seen to fail without the fix. On real processes, a forced certificate after a release on empty disks stopped the chain without it, and not with it.
`TestAGroupMovesToSuchABranchThoughItsNodesHaveForgottenTheOther` was seen to fail without the question to the state.

## Cost

One more call to the node at a takeover, until the block from which the group carried on is final.
