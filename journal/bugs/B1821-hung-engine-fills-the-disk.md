# B1821. A member whose engine hung forgot no block, and filled its disk

## How it showed

Report `t4-group/02`. Found by a tester (a model) of the group's runbooks, on real processes. A standby's engine hung in `Apply`. The member stopped with a full disk, though the guide says that final blocks take at most half of the room.

## Cause

A member follows the journal and forgets blocks only between calls to its engine, and those had no deadline.

## Fix

The context of `Apply`, `Rewind` or `Restore` ends once the call has stood still for 8 s, finality has advanced at another member meanwhile, and the journal lacks room. The member then catches up and forgets, before it calls again.
A `Restore` that reads the state is not standing still. A plain deadline was rejected, since a group of slow engines would never get a block.

A first version looked only every 8 s, and called the engine again before it forgot. At 2 MB a second, the tester's disk of 100 MB still filled.

## Tests

`TestAMemberWhoseEngineHangsStillForgetsFinalBlocks` was seen to fail without the fix. In the tester's case the disk was at most 71% full.

## Cost

One goroutine for each call. An engine that ignores its context still holds up `Lead`, and the status says so.
