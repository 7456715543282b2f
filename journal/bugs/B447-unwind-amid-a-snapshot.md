# B447. After `tessel db unwind` amid a snapshot, every start panicked

## How it showed

Found by a tester of the operator's tools, on real processes.

A node began a snapshot of block 50 under the checkpoint 10, and was started once with the checkpoint 80. After `db unwind --to 10`, each start without the flag panicked in `storage.lineTo`.

## Cause

The command cut the run of final headers below the snapshot's chunks. `keptCheckpoint` then read the run at their height, above its end.

## Fix

The command no longer shortens a run ([B441](B441-unwind-forgets-finality.md)). A loss could do the same, so `keptCheckpoint` also checks the run's end, and `ReadFinal` fails where it panicked.

## Tests

`TestAnUnwindLeavesTheHeadersOfASnapshot` and `TestANodeStartsWhoseSnapshotIsAboveItsFinalHeaders`. The tester's script failed before the fix, and passes.

## Cost

None beyond that of B441.

## Review

A tester who did not write the fix ran the first case again on real processes, and it passed. The random sequences in [B441's review](B441-unwind-forgets-finality.md#review) met no panic.
