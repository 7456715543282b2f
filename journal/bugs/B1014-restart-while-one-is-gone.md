# B1014. A group of three stops until it is released if one member is gone and another restarts

**A limit.** [A group of three waits for its operator](../../docs/limits.md#a-member-that-restarts-while-another-is-gone) if one member is gone and another restarts. One of five goes on.

## How it showed

Reports `record/21`, `K16` and `X11`. Found by a tester (a model), on real processes at `3a3940b7`. A majority ran on sound disks, and no block came, against P91.

## Cause

Take two histories of the members A, B and C. In the first, all are at block 100, A dies, and B restarts. In the second, C's messages are delayed from block 100, A and B confirm 101, A dies, and B restarts on a copy of its disk from 100.
B and C hold the same bytes and exchange the same messages in both. If they go on, they replace block 101 in the second, though only one disk was lost. So any rule that keeps P90 waits in the first too.

## Fix

None. Safety comes first, and `tessel group release` is the operator's word on which history it is. A group of five goes on with one member gone and a follower restarting.

| Option | Why not |
|---|---|
| Trust a disk that was closed cleanly | A backup of a stopped member says the same |
| Trust a restart that was quick, or within one boot | A snapshot of a disk can be put back in a second |
| Have C remember how far B had come | B went further while C heard nothing |
| A counter in a second directory | That trusts a disk too |
| Keep a member's promises in shared memory, which no backup has | Tried. It went on after 9 kills of 9, but a member that had run on another machine meanwhile elected a leader without confirmed blocks, in two runs of two |
| Go on if C has led without a restart | A and B can elect a leader without C's knowledge |

## Tests

`TestWithOneGoneAndOneRestartedThreeMembersWaitForARelease` and `TestWithOneGoneAndOneRestartedFiveMembersGoOn` hold the limit. `TestAMemberThatForgotABlockDoesNotElectOneThatLacksIt` is the second history.

## Cost

The chain stops until the member returns or the operator acts.
