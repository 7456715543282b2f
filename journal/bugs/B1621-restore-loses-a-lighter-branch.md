# B1621. A restored group lost the confirmed blocks that followed an `Unwind`

**Partly open.** If those disks are from before an `Unwind`, it loses the later blocks while their branch is still the lighter, if the members' nodes were restored too or have dropped the branch, the only member with them, or its node, is down while a signer starts or a certificate comes, a signer is of `3a3940b7`, they are dated before the old branch's tip, or they fork below where the group carried on after a lone signer, an earlier restore or emptied directories.

Kind: data. Promise: 2: P90.

A lighter branch is still lost if the only member's node with it is down while a signer starts or a certificate comes, if a signer is of `3a3940b7`, if it is dated before the best header, or if it forks below what the journal covers, as after a lone signer, an earlier restore or a release on empty disks.

## How it showed

A tester (a model) of the runbooks suspected it from the code, and a developer (a model) showed it on real processes. At height 34 the signers' directories were backed up. The group unwound 20 blocks, and confirmed three.
The directories were restored while the nodes ran on. The group built on block 34, and the three blocks were lost (P90). With 30 blocks in place of three, none was.

## Cause

A group that may have lost entries [asks its nodes](B1613-release-replaces-confirmed-blocks.md) for their head and their best header. Both are of the heavier branch. A node showed a lighter one in no answer.

## Fix

A node tells its signer of its other branches, and the members tell each other. While the journal is in doubt, no leader signs if any member's node holds a tip that the journal lacks. The status names the branches, and a certificate on either branch ends the wait.
Three kinds of unknown tip do not count, since the group has left them:

- One whose branch forks below a block that the journal has moved to without holding it, or below those that it has forgotten. That is a lone signer's old branch, or one that finality has passed.
- One whose branch begins with a block of the journal, beside a best header that the journal lacks. That header is then the later, and no `Unwind` leads back to a branch.
- One that is [dated before the best header](B1950-restore-waits-for-an-unwound-branch.md).

Each member remembers the last branches of a node that falls silent, [until a later certificate](B2061-remembered-branch-outlasts-its-certificate.md).

To adopt the branch was rejected. A group that has given one up, while the only node with it was down, would replace its later blocks at the next restart. Dates only excuse a wait, since a caller of `Extend` chooses them.

What is left:

- **The journal does not reach the fork.** In one history a signer makes five blocks, unwinds them and makes two. In another it makes the two, unwinds them and makes the five. Nodes hold the same tree in both, and an empty journal adds nothing.
  The second is a plain takeover from a lone signer, which must go on. Only the fields for challenges could differ, and those are empty while no node starts.
- **The members' nodes were restored too.** A peer tells only its best header, so they never hear of the branch. That takes a new message between nodes, which was not built.
- **A node has dropped the tip from memory,** as it may in a stall of finality, or has over 32 branches.
- **The dates mislead,** since a clock went back or `Extend` was given an earlier one.
- **The only node with the branch is down when any signer starts, or when a certificate comes.** Each remembers what it has told only in memory, and tells no other. A tester (a model) of that memory restarted one signer, which then led and lost the branch (`u-branch/02`).
  That tester also certified a branch of which the running nodes had only the start, and the group replaced the rest (`u-branch/03`). Each showed in two runs of two. It is enough that the node's signer is down (`v-group/01`). The manual now says to bring both back first.
- **A signer is of `3a3940b7`.** It signs as soon as it leads.

A tester (a model) of the signers' fixes showed the last on real processes, and a loss when the only node with the branch stopped during the wait, which is fixed. It showed the first after a lone signer and after an earlier restore, each in two runs of two (`t-fixg/04`).

## Tests

`TestAGroupThatHasLostALighterBranchWaitsForACertificateAndThenCarriesOnFromIt` and the step `lost-unwind` of the outside check were seen to fail without the fix. All of that check's other jobs for groups passed with it.
Without that memory, `TestAGroupKeepsWaitingForABranchWhoseOnlyNodeHasStopped` saw 457 blocks confirmed on the old branch (simulated).
`TestABranchThatWasLeftEarlierStopsNoGroupThatRestarts` and `TestAGroupGivesUpALighterBranchAtItsOperatorsWord` hold the other side, and `TestANodeTellsOnlyItsSignerOfALighterBranchUntilFinalityRulesItOut` the node's part.
`TestAGroupSignsNoRivalOfALighterBranchThatForksBelowItsJournal` is expected to fail.

## Cost

A restored or restarted group also waits, though the head is the right one, for an unknown branch that is dated no earlier than the head. That takes a wrong clock, dates chosen with `Extend`, or a second signer.
To keep a branch, the operator must make its first block final.
