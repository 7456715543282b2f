# B5420. A sound copy of the newest log is ignored if the start after a kill met a bad sector in it

**Open.** If the newest log has a bad sector after a kill, a sound copy that is put back after the next start is used only after `tessel db check --repair`. Until then a node with no peer stays behind.

Kind: behind. Promise: 2: P13.

## How it showed

A model, as a tester of [B5402](B5402-log-that-is-put-back.md), found it on real processes (`v-store/02`). The node stayed at block 0 of 61, though every byte was on disk.

## Cause

The replay lists the log at its full length, and notes no lost heights, so later starts do not look into it. A block whose records all lay in that sector also passes for a discarded one.
A fix would remember that a replay skipped bytes. It has not been tried.

## Test

`blockstore.TestASoundCopyOfALogWhoseReplayMetABadSectorIsUsedAgain` is expected to fail.
