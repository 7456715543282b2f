# B5421. Restarts on a full volume used up the reserve for pruning

**Fixed.** A start deletes the logs that hold nothing but the progress, once there are more than eight.

## How it showed

A model, as a tester of [B5408](B5408-full-volume-cannot-be-pruned.md), found it on real processes (`v-store/03`). On 200 MB the reserve was gone after about 160 starts, which is half an hour under the shipped unit. By extrapolation the largest reserve lasts 20 hours.

## Cause

Each start writes small logs, and a log with no payload is never pruned. [A loop of power cuts](../hung-start.md) left the same litter.

## Fix

A start retires those logs as pruning does, after it has sealed a new one with the progress. So the progress still outlives the loss of the manifest. A log with any other record, or with any damage, stays.

## Test

`blockstore.TestStartsThatSaveNoBlockLeaveNoLogsBehind` failed without the fix, and `TestALogWithNoBlockStaysUntilAnotherHasTheProgress` cuts the power amid the deletion. The tester's script passes.

## Cost

A start reads up to about ten small files more.
