# B1821. A member whose engine hung forgot no block, and filled its disk

**Fixed.** A member that lacks room forgets final blocks without waiting for its engine or its state.

## How it showed

Report `t4-group/02`. Found by a tester (a model) of the group's runbooks, on real processes. A standby's engine hung in `Apply`. The member stopped with a full disk, though the guide says that final blocks take at most half of the room.

## Cause

A member follows the journal and forgets blocks only between calls to its engine, and those have no deadline.

## Failed attempts

Each ended the context of a call that had stood still for 8 s, while finality advanced and the journal lacked room.

1. Look every 8 s, and call the engine again before forgetting. At 2 MB a second, the tester's disk of 100 MB still filled.
2. Look every second, and forget first (`6ba5c576`). The disk was at most 71% full, but [a call that needed 12 s never ended](B1960-slow-engine-is-cut-for-ever.md). It was reverted.
3. Also wait until three quarters of the free space have gone during the call. The slow call ended, but the hung member stopped with a full disk after 189 blocks (one run).

A slow call looks like one that hangs, so any such limit cuts some call at every try.

## Fix

No call is cut. The goroutine that watches the disk forgets the blocks up to one that another member's node has finalized, if there is no room and the member has been stuck for 8 s.
An engine that comes back takes those blocks from the node, or is restored.

## Tests

`TestAMemberWhoseEngineHangsStillForgetsFinalBlocks` was seen to fail without the fix, for each of three calls.

## Cost

If the node has pruned those blocks too, the state is fetched again.
