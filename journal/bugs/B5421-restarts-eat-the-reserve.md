# B5421. Restarts on a full volume use up the reserve for pruning

**Open.** Each start on a full volume takes about 20 KiB of its reserve. After hundreds or thousands of restarts, a lower `--history` helps only once a few MB have been freed.

Kind: lesser. Promise: 2: P11.

## How it showed

A model, as a tester of [B5408](B5408-full-volume-cannot-be-pruned.md), found it on real processes (`v-store/03`). On 200 MB the reserve was gone after about 160 starts, which is half an hour under the shipped unit. By extrapolation the largest reserve lasts 20 hours.

## Cause

Each start writes small logs, and a log with no payload is never pruned. [A loop of power cuts](../hung-start.md) left the same litter.
A fix would retire the logs that hold only the progress. It has not been tried.

## Test

`blockstore.TestStartsThatSaveNoBlockLeaveNoLogsBehind` is expected to fail.
