# B5419. A pruned log that is put back is deleted again

**Partly open.** Logs of blocks that a node had pruned are not used if you put them back, though they are no longer deleted. Restore the whole directory instead.

Kind: lesser. Promise: 2: P13.

## How it showed

A model, as a tester of [B5402](B5402-log-that-is-put-back.md), found it on real processes (`v-store/01`). An archive had been started once with `--history 20`. All four logs that were moved back were deleted, and no line said so.

## Cause

The saved retention never falls, so the node wants none of their records, and takes the logs for ones that were pruned just before a crash.

## Fix

A start deletes only the logs that its manifest names as retired. It leaves any other, and says so. In the tester's script none of the four is deleted.

## Test

`blockstore.TestAPrunedLogThatIsPutBackIsNotDeleted` failed without the fix. `TestPrunedLogsThatArePutBackAreUsedAgain` shows what is left.

## Cost

After a crash amid pruning, a directory of an earlier release may keep up to four logs until they are moved away.
After a kill just after pruning, the manifest still names the last four at most, so start and stop the node once before you put those back.
