# B1054. A node with no path to the leader's node never went live

**Partly open.** It still waits while certificates come less than about 5 s apart, since [B1063](B1063-standby-names-old-finality.md) demands the leader's finality of it.

## How it showed

Reports `record/29`, `K18`. Found by a tester (a model) on real processes. It followed the tip through the standbys' nodes, and stayed `syncing` (P88).

## Cause

Only the leader's node supplied challenges.

## Fix

A standby whose node has had nonces waiting for 3 s offers their challenge in its report. The leader takes each offer once, and never displaces its own node's challenge twice running.
A node that hears too few peers offers none, since a challenge names its finality. Moving the lead instead would only have starved the other side of the cut.

## Tests

`TestNoncesThatReachOnlyAStandbysNodeAreCovered` was seen to fail without the fix. `TestNoncesAtAStandbysNodeAreCoveredThoughEveryBlockIsCertified` is expected to fail.

## Cost

Such a node waits about 4 s longer than others. While it does, a nonce at the leader's node may wait one more block.
