# B5420. A sound copy of the newest log was ignored if the start after a kill met a bad sector in it

**Fixed.** The next start uses such a copy.

## How it showed

A model, as a tester of [B5402](B5402-log-that-is-put-back.md), found it on real processes (`v-store/02`). The node stayed at block 0 of 61, though every byte was on disk.

## Cause

The replay listed the log at its full length, and noted no lost heights, so later starts did not look into it. A block whose records all lay in that sector also passed for a discarded one.

## Fix

The manifest lists such a log only up to its first damage. Each start already looks for sound records beyond a log's listed length. If more than one batch lies there, it now looks for final blocks too.

## Test

`blockstore.TestASoundCopyOfALogWhoseReplayMetABadSectorIsUsedAgain` failed without the fix. The tester's script passes.

## Cost

Each start reads the frames of the rest of that log, until it is pruned. If that rest is later cut off too, a read or the scrub finds that, and not the start.
If it holds a block that has been discarded, a start lists the whole log again, and a copy that is put back after that needs `tessel db check --repair`.
