# B3991. A power cut could lose all of a download that had begun during the wait for a block

**Fixed.** Its chunks are saved by time, as those of any download are.

## How it showed

Found before any release, by adding power cuts to [the matrix of recoveries](../paths-of-recovery.md). A node fetched the same chunks again after each cut, though it had had them for many seconds.

## Cause

That download was saved after every sixteenth chunk. On a slow link, sixteen take longer than the wait does, and promise 2 allows two seconds' worth.

## Fix

It uses the timer of other downloads. While the disk lags it asks for no more chunks, but it still asks for the block.

## Tests

`TestTheChunksOfAnEarlyDownloadAreSavedWithinTwoSeconds` fails without the fix.
