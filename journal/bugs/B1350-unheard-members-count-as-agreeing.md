# B1350. After a cut, a leader that had missed a rotation confirmed blocks that the majority gave up

## How it showed

Found by a tester (a model) of the fix of [B1068](B1068-leader-misses-a-rotation.md), on real processes. Only the leader lacked the rotation at block N. The members were cut off for 6 s just before it.
That member was elected again, and confirmed two to five blocks with the retired key, which another then replaced (P90). It showed in three runs of five.

Another tester (a model) then restarted a majority with the new file within a second before block N (`t-final/02`). The leader, which lacked it, confirmed three blocks that were replaced. That showed in one run of three.

## Cause

The leader signed whenever it knew of no member against it. A member's keys were forgotten at the first call that failed, and Raft came back up to 3 s before the next call.
A member's word also stood until it was next asked, though it might have restarted with another file.

## Fix

The pings below have since been [replaced](../recorded-keys.md), and so has their test, by `TestALeaderKnowsARestartedMembersFileBeforeThatSavesAnEntry`.

Agreement takes evidence. A leader signs only if it has heard, in its own term, a majority whose files take the block.
The entry then names those files. Before Raft is given it, the leader pings the members, and a majority must answer with the digest of one of them. Otherwise the entry is rejected, and enters no log.

So a block is confirmed only if each member of a majority ran, after it was signed, with a file that takes it. No clock is involved. A majority that changes its files later has disowned a block that already existed, which the guide allows for a stolen key.

| Option | Why not |
|---|---|
| Keep each member's last keys for good | Members that get the new file during the cut would count with their old one |
| Ask for a report before every block | That takes three round trips, and one failed call would stop a sound group. A ping uses an open connection, and is repeated |
| A restarted member saves no block until the leader has asked it again | The standby that had the new file earlier still saves the block, which makes a majority. And once asked, the other would save it too |
| A member saves no uncommitted block that its file disowns | The entry would stay in the leader's log, and nothing could commit behind it |
| Ping only while some member is known to differ | A majority can restart between two reports, or while the leader is paused |

## Tests

`TestMembersThatAreNotHeardDoNotCountAsAgreeing`, `TestAMemberThatHasRestartedDoesNotCountWithItsOldFile` and `TestAnEntryIsProposedOnlyWhileAMajorityRunsWithAFileThatTakesIt` were each seen to fail without its part of the fix.
`TestALeaderGoesOnWhileMembersThatAgreedAreNotHeard` holds the other side.

## Cost

Every commit takes up to one more round trip to the nearest majority. On emulated links and a busy machine, a full block's median rose from 50 to 59 ms to 68 to 82 under a near leader, and from 125 ms to 220 to 223 under the far one. After a cut, the first block can come about 3 s later.
A member of `3a3940b7` names no keys, so it counts as agreeing, [except with a new key](B1826-mixed-group-at-a-rotation.md).
