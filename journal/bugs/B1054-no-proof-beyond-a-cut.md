# B1054. A node with no path to the leader's node never went live

## How it showed

Reports `record/29`, `K18`. Found by a tester (a model) on real processes. It followed the tip through the standbys' nodes, and stayed `syncing` (P88).

## Cause

Only the leader's node supplied challenges.

## Fix

A standby whose node has had nonces waiting for 3 s offers their challenge in its report. The leader takes each offer once, and never displaces its own node's challenge twice running.
A node that hears too few peers offers none, since a challenge names its finality. Moving the lead instead would only have starved the other side of the cut.

[B1063](B1063-standby-names-old-finality.md) demands the leader's finality of an offer, which a cut-off node never has while certificates come under 5 s apart. But a node is owed only the finality that there was when it drew its nonce.
So a node also shows an *aged* challenge, of nonces that are 10 s old and of its present finality. The leader takes that if it names what the leader's node had 9 s ago. Only durations are compared, and none from before the leader took over.
To hold a block back until the standby's node has caught up was rejected, since any stranger's nonce could then slow the chain.

## Tests

`TestNoncesThatReachOnlyAStandbysNodeAreCovered` was seen to fail without the fix. `TestNoncesAtAStandbysNodeAreCoveredThoughEveryBlockIsCertified` and `TestAnAgedChallengeNamesThePresentFinalityAndCoversNoYoungNonce` hold the two halves of the aged challenge. In the script of `t-signers/01`, on real processes, the new node now goes live, with later finality than there was at its start.

## Cost

Such a node waits about 4 s longer than others, or 11 s amid frequent certificates. The latter needs the standby's node upgraded, and leaves answers stale if `--max-head-age` is below that. While it does, a nonce at the leader's node may wait one more block.
