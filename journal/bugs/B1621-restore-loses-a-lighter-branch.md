# B1621. A restored group lost the confirmed blocks that followed an `Unwind`

**Open.** If a majority returns on disks from before an `Unwind` while the new branch is still the lighter, the group carries on from the old branch, though its nodes have saved the new one.

## How it showed

A tester (a model) of the runbooks suspected it from the code, and a developer (a model) showed it on real processes. At height 34 the signers' directories were backed up. The group unwound 20 blocks, and confirmed three.
The directories were restored while the nodes ran on. The group built on block 34, and the three blocks were lost (P90). With 30 blocks in place of three, none was.

## Cause

A group that may have lost entries [asks its nodes](B1613-release-replaces-confirmed-blocks.md) for their head and their best header. Both are of the heavier branch. A node shows a lighter one in no answer, not even to a request by hash.

## Fix

None was built, since the sequencer alone has nothing to go by. A node would have to list the tips of its other branches and hand over their blocks, and the group would have to adopt blocks that no node has applied.
The group would also have to tell a lost branch from one that was left earlier, by another signer or before the journal's first entry. To adopt one of those would replace confirmed blocks after a plain restart, and dates cannot decide it.

Until then, delete the backups of the group directories before an `Unwind`.

## Tests

`TestAGroupThatHasLostAnUnwindCarriesOnFromABranchThatIsStillTheLighter` is expected to fail. `TestAGroupThatHasLostAnUnwindCarriesOnFromTheBranchThatFollowedIt` holds the case in which the new branch is the heavier.

## Cost

None.
