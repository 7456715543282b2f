# B1952. Amid an upgrade of its nodes, a restarted group stopped though it heard two sentries

Nodes of `3a3940b7` are [now refused as members' nodes](B1044-old-disks-sign-rivals.md), so the test below is gone.

## How it showed

Report `t-fixg/03`. Found by a tester (a model) of the signers' fixes, on real processes. Hidden nodes, two of them of `3a3940b7`, were pinned to three sentries. With one sentry down, the signers restarted and made no block in 70 s (P91).

## Cause

An attempt at [B1044](B1044-old-disks-sign-rivals.md) took each old node with few peers for one of the peers that the others heard.

## Fix

The attempt was undone.

## Tests

`TestAGroupWithNodesOfAnEarlierReleaseGoesOnWhileEachHearsTwoSentries` was seen to fail with the attempt in place.

## Cost

That part of B1044 is open again: a member's node of `3a3940b7` passes for an outside peer.
