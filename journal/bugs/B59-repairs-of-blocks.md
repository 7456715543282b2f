# B59. Repairs of the blocks discarded what was sound

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node with a checkpoint lost `blocks/`, and 30 s later gave up its sound state and fetched all of it again.
A damaged header above finality had its sound payload fetched again. Two swapped logs of exactly one length were dropped, and fetched again.

## Cause

With a state but no progress, it began its headers at block 0, which it had never needed. They did not link to the checkpoint within 30 s, so it skipped ahead.
A start learned of saved payloads only through their headers. A log with the right length was taken for the right log.

## Fix

A state that was fetched, and is at or above the checkpoint, begins its headers at the checkpoint. One that was replayed from block 0 still tries for all headers.
If they take over 30 s it goes on from the checkpoint with its state, and the rest becomes a gap.

A start also lists the payloads that have no header (`Store.Headless`), and such a block is whole as soon as its header has come. It reads the first frame of every log, which says which log it is.

## Tests

The first case, `TestACheckpointedNodeThatLosesItsBlocksKeepsItsSoundState`, passes.
`TestANodeThatLosesItsBlocksKeepsItsStateUnderANewerCheckpoint` and `TestAReplayedStateOutlivesItsBlocksThoughTheOldHeadersAreSlowToCome` fail without the fix.
The other two cases, `TestADamagedHeaderDoesNotCostItsSoundPayload` and `TestSwappedLogsOfOneLengthAreKept`, pass too.

## Cost

With a newer checkpoint, or slow old headers, the node reports its finalized block as its base, though it had checked earlier roots.
A start makes one small read of each log, of which an archive of 680 GB has 10,000. Not measured.

## Review

Someone who did not write them read the fixes for swapped logs and for a damaged header, also for a crash between two renamings, and found nothing.

## Review of the checkpoint's part

Someone who did not write the fix read how a state that has outlived its blocks is taken up, and found no fault. No new test was aimed at it.
