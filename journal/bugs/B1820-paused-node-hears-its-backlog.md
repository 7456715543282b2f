# B1820. A signer's node that was paused and cut off approved a certificate for a dead branch

**Fixed.** A node no longer counts its peers to approve a certificate: the signers [settle its block first](../settled-finality.md). The fix below remains for what a node tells its signer.

## How it showed

Report `t4-group/01`. Found by a tester (a model) of the group's runbooks, on real processes. A member's machine was paused for 20 s, and cut off meanwhile. The group unwound, and finalized another branch. Five seconds after it resumed, the node approved its old head for a second watcher, and every node halted (P89).

## Cause

A packet counted as heard when it was read. So what had waited in the socket showed the pins to be there for 10 s, while the node was settling for only 5.

## Fix

After a pause of over 5 s, what is read in the first 2 s counts as heard when the pause began. That holds for any peer, for pins and for [the usual peers](B1543-cut-off-pair-approves.md).
The peers that a node names as [witnesses](B1044-old-disks-sign-rivals.md) had no test of silence at all, and now have this one.

## Tests

`TestWhatAPeerSentDuringAPauseDoesNotShowThatItIsStillThere` and a case of `TestEveryBreakInHearingIsFollowedByAWait` were seen to fail without the fix. The tester's case passes.

## Cost

On a quiet chain a node may be settling for about 6 s after such a pause, until its next poll. A shorter pause can still add its length to the 10 s in which a cut goes unnoticed.
