# B1827. A group stopped for good when finality chose a branch from before its journal

**Partly open.** If a forced certificate rules out the block from which a group took over, and its nodes no longer serve that block, the group waits. Empty the group directories, and release it.

Kind: stop. Promise: P91.

## How it showed

A developer (a model) met it on real processes, while testing [B1621](B1621-restore-loses-a-lighter-branch.md). A group had carried on from its nodes' head, as it does after a takeover, a release or a restore. A certificate was then forced for a branch that forks below that block. Every member said that its node lacks a block, and none signed (P91).

## Cause

The group moves to the node's head if its journal shows that the tip does not descend from the final block. The journal lacked the headers in between.

## Fix

A leader whose node has left that block follows its parents through the node's removed headers, and moves if they pass the final block by.

A node serves those only if it has applied them since its start. Without them it answers just as a node that is behind, and to build on that would replace confirmed blocks.

## Tests

`TestAGroupMovesToAFinalBranchThatForksBelowItsJournal` was seen to fail without the fix. On real processes, a forced certificate after a release on empty disks stopped the chain without it, and not with it.
`TestAGroupMovesToSuchABranchThoughItsNodesHaveForgottenTheOther` is expected to fail.

## Cost

One more call to the node at a takeover, until the block from which the group carried on is final.
