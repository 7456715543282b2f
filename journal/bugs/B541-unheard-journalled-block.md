# B541. `Open` published a block whose `Seal` had failed, and did not tell the caller

## How it showed

Found by a tester of the fix of B514, on real processes.

The sync of the journal's directory failed, so `Seal` returned no block. The next `Open` handed that block over, as it should, but `Config.Replayed` did not hear of it, so the caller lacked its writes.

## Cause

Since the fix of [B514](B514-state-ahead-of-the-journal.md), `Open` does not apply again a block of the journal that the state already has, and it told only of those that it applied.

## Fix

It tells of every block that it hands over from the journal.

## Tests

`TestOpenTellsOfABlockThatReachedTheJournalThoughSealFailed`. The tester's case passes on real processes.

## Cost

None known.

## Review

A tester who did not write the fix read it, and ran the first case again on real processes. `Replayed` heard of the block. Nothing more was found.
