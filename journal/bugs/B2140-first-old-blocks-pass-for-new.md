# B2140. For 10 s, a signer's node that had restarted inside a cut still approved a dead branch

**Fixed.** A node no longer counts its peers to approve a certificate: the signers [settle its block first](../settled-finality.md). That replaced the fix and the tests below.

## How it showed

Report `u-fixes/03`. Found by a tester (a model) of the finality fixes, on real processes, in 6 of 7 runs. It is [B1961](B1961-restart-inside-a-cut.md)'s case, with a watcher that asks at once.
About 7 s after its start, a node with one of its six peers approved a head that was 48 s old. Every node halted (P89).

## Cause

The node counted its peers only under a head that was over 10 s old by the signer's clock. It learns that clock from blocks, so after a start it takes the first ones for new, also the old ones that its member hands over.

## Fix

Until it has a proof, and while it is learning that clock, it also counts its peers if the head's date is over 10 s behind its wall clock.
It is learning for 30 s after its start, after the first new block that it is given, and after the dates have gained 2 s on its own clock, as in a burst of old blocks. Each such gain brings the dates nearer to the wall clock, so the rule ends by itself.

Two simpler rules were rejected. A signer that covers no nonces gives no proof, and peers that have left for good still count, so either could stop the finality of a running chain:

- To count peers under every head without a proof. Tried: a node with one of its three former peers approved nothing in 300 s of blocks.
- To go by the wall clock until a proof comes. That does the same to a node whose clock is over 10 s fast.

## Tests

`TestARestartedSignersNodeWithoutMostOfItsPeersRefusesAnOldBlockAtOnce` was seen to fail without the fix. The tester's case passed 3 of 3 runs.
`TestPeersThatHaveLeftDoNotStopTheFinalityOfASignerThatGivesNoProofs` and `TestTheSignersClockIsNotLearntWhileOldBlocksComeFasterThanTheyWereSigned` hold the limits of the rule.

## Cost

B1961's cost begins up to 10 s sooner. Under new blocks, a node with a fast clock, no proof, no pins and under half of its former peers refuses for about 30 s.

A wall clock so slow that the dead head looks new leaves the 10 s open, since the node then sees the same as on a running chain whose former peers have left.
That stays with [B1543](B1543-cut-off-pair-approves.md), and `TestARestartedSignersNodeWithASlowClockAndWithoutMostOfItsPeersRefusesAnOldBlockAtOnce` shows it.
