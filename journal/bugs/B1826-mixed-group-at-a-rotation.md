# B1826. A half-upgraded group confirmed blocks of a key that only a minority listed

**Partly open.** While a majority runs `3a3940b7`, a leader that lacks their rotation confirms blocks that no node takes. Finish the upgrade before a rotation.

Kind: data. Promise: 2: P90, P91.

## How it showed

Report `t4-group/07`. Found by a tester (a model) of the group's runbooks, on real processes. One member of three was upgraded, and only it listed a rotation. It had 36 blocks of the new key confirmed, which the other nodes refused, and the chain stopped (P91).

## Cause

A member of `3a3940b7` names no keys, and [counted as agreeing](B1350-unheard-members-count-as-agreeing.md) with any file.

## Fix

For the first block of a new key, such a member does not count. The leader then passes the lead on, and the status says why.

The converse has no fix. Members of that release send the same whether or not they list a rotation that the leader lacks. To wait in both cases would keep an upgraded member from leading any half-upgraded group, and a leader of that release checks nothing anyway.

## Tests

`TestMembersOfAnEarlierReleaseDoNotCountAsListingANewKey` was seen to fail without the fix. In the tester's case the majority's key went on. `TestALeaderLearnsOfARotationThatOnlyMembersOfAnEarlierReleaseList` is expected to fail.

## Cost

A half-upgraded group waits at a rotation until a majority is upgraded, or a member of the old release has the new key.
