# B1015. A leader whose log output hung kept the lead, and the chain stopped

## How it showed

Report `t-group/01`. Found by a tester (a model), on real processes at `3a3940b7`. The disk with the leader's node and its log file hung. Heartbeats went on, and no handover ended. That broke P91 and N68.

## Cause

A change of the lead was logged under the lock that every handover needs.

## Fix

A member's logger writes through the queue that the node has had since [B151](B151-stalled-log.md), now `internal/util/logqueue`. A line holds its writer up for at most 100 ms, once for each stall.

## Tests

`TestMembersWhoseLogsHangStillElectAndPassTheLead`.

## Cost

Lines beyond a backlog of 1 MiB are dropped and counted. `Close` waits up to 2 s for the log.
