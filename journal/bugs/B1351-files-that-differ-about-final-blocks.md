# B1351. One member's stale genesis file stopped the chain, though the blocks in question were final

## How it showed

Found by a tester (a model) on real processes. The fix of [B1068](B1068-leader-misses-a-rotation.md) caused it (P91).

- A member was rebuilt with a file that differed only about old blocks. Once elected, it neither built nor passed the lead on.
- A standby had missed a rotation that was final. When the other standby died, the leader stopped confirming.

The first fix let such a standby count for any leader, and confirmed blocks were then replaced (P90). With all three running, a tester (a model) saw 29 heights confirmed twice under a leader that had missed the next rotation (`t-final/01`).
With the one member that had the right file stopped, a developer (a model) saw 31. Both were on real processes.

## Cause

Any difference between two files counted as a threat to confirmed blocks, although nobody can give up a final one.

## Fix

The standing in below has since been [replaced](../recorded-keys.md). The tests stay.

Files are compared only above the height that either member's node has finalized.
A member whose file disowns the finalized block can never build by that file, so it may stand in for one that is absent. That takes three things:

- The absent member agreed with the leader when it last answered.
- The stale member lists the same rotations as the leader between the finalized block and the new one.
- No other member that answers is against the block.

The leader checks that block's signature against its own file. Its node's word alone would not do, since a stale member's node may have the right file.

## Tests

`TestAFileThatDiffersOnlyAboutFinalBlocksStopsNoChain` and `TestAStandbyThatMissedAFinalRotationStillMakesAMajority` were seen to fail without the fix.
`TestAMemberThatMissedAFinalRotationMakesNoMajorityForALeaderThatMissedTheNext` and the three cases of `TestAMemberThatMissedAFinalRotationOutvotesNoMemberThatIsAway` were seen to fail without those conditions. `TestTheFileOfAMemberThatIsAwayIsRemembered` holds the evidence.

## Cost

A member that lacks a majority asks its node for each new finalized header. Until block N is final, two members of three whose files differ there still wait for the third, since its file decides.
So a leader and a stale member stop at the next rotation, until the third is back or the stale one has the right file.
