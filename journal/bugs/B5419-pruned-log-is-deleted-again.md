# B5419. A pruned log that is put back is deleted again

**Open.** A start deletes logs of blocks that the node had pruned and an operator has put back, even with `--history all`. Keep the backup, and restore the whole directory instead.

Kind: data. Promise: 2: P13.

## How it showed

A model, as a tester of [B5402](B5402-log-that-is-put-back.md), found it on real processes (`v-store/01`). An archive had been started once with `--history 20`. All four logs that were moved back were deleted, and no line said so.

## Cause

The saved retention never falls, so the node wants none of their records, and takes the logs for ones that were pruned just before a crash.
A fix would have the manifest name the logs that it retires, and delete only those. It has not been tried.

## Test

`blockstore.TestAPrunedLogThatIsPutBackIsNotDeleted` is expected to fail.
