# B3240. Callers of one lost key held up the queries for all others

**Fixed.** A query that waited for a patch kept one of the public port's few workers, so a handful of them stopped every other query.

## How it showed

A tester (a model) damaged one value under a real node with four cores, paused its only peer for 3 s, and had 100 callers ask for that key. Queries for sound keys took up to 2.4 and 3.0 s in two runs.

## Cause

Up to 16 readers may wait for a patch, each for a second. The port has one to seven workers.

## Fix

A reader gives up its worker for the wait, through `Selector.Idle`. That holds for queries, scans, chunks and the undo events of a subscription. In the same trial sound keys then took at most 0.1 s.

## Tests

`view.TestAReaderOfALostKeyGivesUpItsTurnWhileItWaits` and `rpc.TestACallerWhoWaitsForALostKeyLeavesTheWorkerToOthers`.

## Cost

One closure for each query. Callers of a lost key beyond the 16 are refused at once, where they used to queue.
