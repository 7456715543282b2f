# B1169. A reorg filled a disk that was large enough, at every start

## How it showed

Report `store/03`, by a tester (a model) of the storage. A reorg of 20 blocks on 60 MB of state filled 1 GB. That broke P39 and P77.

## Cause

Only a checkpoint gave back disk, and only from the front of a log, which the old head still needed. A start then failed in `blocks/`, before the state could delete what the branch had left.

## Fix

As often as a checkpoint would be due, a branch marks the files of buckets that any version needs, and deletes the others that no manifest lists. It stops sweeping once it has taken half of the room. A start deletes the state's unlisted files before it opens the block store.

Merely not sweeping on a branch would not have been enough, since blocks of small writes rewrite every page anyway.

## Tests

`TestABranchGivesBackWhatItHasWrittenOverAndNothingElse` and `TestFilesThatTheStateNoLongerNeedsMakeRoomForTheBlockStoreToOpen`. Seen to fail without the fix. The report's case now peaks at 495 MB, where the same blocks without a fork had taken 470.

## Cost

A long reorg walks the pages of each version now and then. The pages that a branch stores for want of memory still stay until it ends.
