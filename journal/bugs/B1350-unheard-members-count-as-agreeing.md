# B1350. After a cut, a leader that had missed a rotation confirmed blocks that the majority gave up

**Partly open.** If a majority gets the new file within about a second before the rotation, and the leader lacks it, a few confirmed blocks are still replaced.

## How it showed

Found by a tester (a model) of the fix of [B1068](B1068-leader-misses-a-rotation.md), on real processes. Only the leader lacked the rotation at block N. The members were cut off for 6 s just before it.
That member was elected again, and confirmed two to five blocks with the retired key, which another then replaced (P90). It showed in three runs of five.

## Cause

The leader signed whenever it knew of no member against it. A member's keys were forgotten at the first call that failed, and Raft came back up to 3 s before the next call.

## Fix

Agreement takes evidence. A leader signs only if it has heard, in its own term, a majority whose files take the block. While it hears no majority, it goes by the last one of that term.

| Option | Why not |
|---|---|
| Keep each member's last keys for good | Members that get the new file during the cut would count with their old one |
| Demand a majority's answers before every block | One failed call would stop a sound group, whose Raft connections are well |

## Tests

`TestMembersThatAreNotHeardDoNotCountAsAgreeing` was seen to fail without the fix. `TestALeaderGoesOnWhileMembersThatAgreedAreNotHeard` holds the other side.

## Cost

After a cut, the first block can come about 3 s later. A member's word stands until it is next heard, so a block that is signed while a majority's files are being changed counts as signed before the change.

## What a later tester found

Report `t-final/02`, by a tester (a model), on real processes. A member that has restarted with the new file saves blocks while the leader still counts its old one. Three confirmed blocks were replaced.
`TestAMemberThatHasRestartedDoesNotCountWithItsOldFile` is expected to fail. The fix to try is that a restarted member saves no block until the leader has asked it again.
