# B4160. After a cut of a few seconds, running signers carried on from a thief's blocks

**Fixed.** They yield to blocks that their journal lacks only if a majority is known to have restarted, or after a release.

## How it showed

A tester (a model) let three signers stop beside a thief, on real processes, and cut them from each other for 5 s. The next leader built on the thief's chain, which the watcher could then have certified.
So did one after a single restart, while another member was paused.

## Cause

The fix of [B4010](B4010-signers-built-on-a-thiefs-block.md) held only while the journal was known to be current. A member's word on that lapses in 4 s, and an election can be quicker than the next survey.

## Fix

`Log.Restarted` goes by each member's last word, however old. A leader that is in doubt without that neither yields nor goes on, and names the block.
So if two members come back on old disks and one dies before the third has heard its standing, the third passes the lead to the other, which carries on if it has heard of both restarts. If it has not, the group is at [a limit](../../docs/limits.md#a-member-that-restarts-while-another-is-gone).

## Tests

`TestSilenceAmongTheMembersMakesNoneCarryOnFromAThiefsBlock` was seen to fail without the fix. `TestASilentMajorityIsNotTakenForOneThatHasRestarted` has a real group.
`TestALeaderThatKnowsOfNoRestartLeavesTheLostBlocksToOneThatDoes` holds the way on.
