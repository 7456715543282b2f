# B1821. A member whose engine hung forgot no block, and filled its disk

**Open.** A group's member whose engine hangs forgets no block, and stops once its disk is full. The group's status names it.

Kind: stop. Promise: docs/signers.md.

The status names such a member. Restart its engine before the disk is full.

## How it showed

Report `t4-group/02`. Found by a tester (a model) of the group's runbooks, on real processes. A standby's engine hung in `Apply`. The member stopped with a full disk, though the guide says that final blocks take at most half of the room.

## Cause

A member follows the journal and forgets blocks only between calls to its engine, and those have no deadline.

## Failed attempts

Each ended the context of a call that had stood still for 8 s, while finality advanced and the journal lacked room.

1. Look every 8 s, and call the engine again before forgetting. At 2 MB a second, the tester's disk of 100 MB still filled.
2. Look every second, and forget first (`6ba5c576`). The disk was at most 71% full, but [a call that needed 12 s never ended](B1960-slow-engine-is-cut-for-ever.md). It was reverted.
3. Also wait until three quarters of the free space have gone during the call. The slow call ended, but the hung member stopped with a full disk after 189 blocks (one run).

A slow call looks like one that hangs, so any such limit cuts some call at every try. A member should follow and forget while its engine is being called. That was not tried.

## Tests

`TestAMemberWhoseEngineHangsStillForgetsFinalBlocks` is expected to fail.

## Cost

None, since no fix is in the code.
