# B1351. One member's stale genesis file stopped the chain, though the blocks in question were final

## How it showed

Found by a tester (a model) on real processes. The fix of [B1068](B1068-leader-misses-a-rotation.md) caused it (P91).

- A member was rebuilt with a file that differed only about old blocks. Once elected, it neither built nor passed the lead on.
- A standby had missed a rotation that was final. When the other standby died, the leader stopped confirming.

## Cause

Any difference between two files counted as a threat to confirmed blocks, although nobody can give up a final one.

## Fix

Files are compared only above the height that either member's node has finalized.
A member whose file disowns the finalized block can never build by that file, so it counts towards the leader's majority, unless such members are a majority themselves.
The leader checks that block's signature against its own file. Its node's word alone would not do, since a stale member's node may have the right file.

## Tests

`TestAFileThatDiffersOnlyAboutFinalBlocksStopsNoChain` and `TestAStandbyThatMissedAFinalRotationStillMakesAMajority` were seen to fail without the fix.

## Cost

A member that lacks a majority asks its node for each new finalized header. Until block N is final, two members of three whose files differ there still wait for the third, since its file decides.

## What a later tester found

Report `t-final/01`, by a tester (a model), on real processes. This fix let a member that had missed one rotation make a majority for a leader that missed the next, and 29 heights were confirmed twice.
Such a member now counts only if no other is against the block. `TestAMemberThatMissedAFinalRotationMakesNoMajorityForALeaderThatMissedTheNext` was seen to fail without that. By reading, the case remains while the one member with the right file is away.
