# B5418. One power cut can spoil both copies of the head record

**Open.** On a disk that garbles the sectors which it is writing when the power fails, a node can lose its head record, and then waits for a fresh block even with `--allow-stale-start`. It gives no wrong answer.

Kind: lesser. Promise: 2: P16.

## How it showed

A model, as a tester, found it by reading, in [a trial of the record's slots](../trial-of-memory-and-the-record.md) (K28). No real disk has shown it.

## Cause

The two copies are written at once, which saves a wait for an fsync. A copy with a damaged slot is not trusted, since that slot may have been the newer.
Writing them in turn would end it, and add an fsync to every block's way. That was not done.

## Test

`blockstore.TestSectorsThatAPowerCutGarblesAsTheyAreWrittenLeaveTheMarkKnown` is expected to fail.
