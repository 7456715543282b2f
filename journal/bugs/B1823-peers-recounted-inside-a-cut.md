# B1823. A signer's node that was cut off with one of six peers approved a certificate for a dead branch

**Fixed.** A node no longer counts its peers to approve a certificate: the signers [settle its block first](../settled-finality.md). That replaced the fix and the tests below.

## How it showed

Report `t4-group/04`. Found by a tester (a model) of the group's runbooks, on real processes. A node without pins was paused until its connections ended. It then reached one peer, got some old blocks from it, and approved their tip. Every node halted (P89).

## Cause

The node counted [its usual peers](B1543-cut-off-pair-approves.md) anew at each change of its head, even to a block that it knew to be old.

## Fix

A head that was signed over 10 s ago never lowers the count.

## Tests

`TestAnOldHeadDoesNotLowerTheUsualNumberOfPeers` was seen to fail without the fix. The tester's case passes.

## Cost

None beyond B1543's.
