# B59. Repairs of the blocks discarded what was sound

**Partly open.** A damaged header above finality has its sound payload fetched again, and two swapped logs of exactly one length are dropped and fetched again.
A user sees only the extra download. `TestBugADamagedHeaderHasItsSoundPayloadFetchedAgain` and `TestBugSwappedLogsOfOneLengthAreLost` show them.

## How it showed

A node with a checkpoint lost `blocks/`, and 30 s later gave up its sound state and fetched all of it again.

## Cause

With a state but no progress, it began its headers at block 0, which it had never needed. They did not link to the checkpoint within 30 s, so it skipped ahead.

## Fix

A state that was fetched, and is at or above the checkpoint, begins its headers at the checkpoint. One that was replayed from block 0 still tries for all headers.
If they take over 30 s it goes on from the checkpoint with its state, and the rest becomes a gap.

## Tests

The first case, `TestBugACheckpointedNodeThatLosesItsBlocksFetchesItsSoundStateAgain`, passes.
`TestANodeThatLosesItsBlocksKeepsItsStateUnderANewerCheckpoint` and `TestAReplayedStateOutlivesItsBlocksThoughTheOldHeadersAreSlowToCome` fail without the fix.

## Cost

In the last two cases the node reports its finalized block as its base, though it had checked earlier roots.
