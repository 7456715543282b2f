# B4090. A stranded download was never begun again while `--snapshot` was given

**Fixed.** The file is read again from its start.

## How it showed

Found before any release by a tester (a model), on a fake clock. A node had half a state, and came back after peers had pruned the blocks above it. Its operator gave it a recent state file.
It loaded the other half, and then said "rolling the fetched state forward" for ever.

## Cause

A download is begun again by its next chunk. Peers are not asked while a file is in use, and the file was asked only for the parts that the old attempt lacked, which were none.

## Fix

Both are asked for what the next chunk would add to. A file's chunk also waits for the state's other jobs before it begins the download again, as a peer's does.

## Test

`TestAStrandedDownloadIsBegunAgainFromAStateFile`.
