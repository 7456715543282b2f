# B572. `tessel db unwind` removed the signs of a loss, and left no floor

## How it showed

Found by a tester of the fix of [B491](B491-unwind-left-no-floor.md), on real processes. A node at 60 had all the files of its blocks put back from a copy at 48. After `db unwind --to 55` it answered at 48. A damaged directory at 30 that was renamed back answered there after `db unwind --to 60`.

## Cause

The command took the saved tip for the former head unless it saw both a loss and a reason for doubt. It did not look at the state, and trusted a proof that a rename keeps.

## Fix

Only a proven record on a disk with no sign of a loss can lower the height that was given. A state above the record is such a sign. It is saved as one before the state is unwound, and the state's own note is removed only after the height is saved, so a kill in between loses neither.

## Tests

`TestAnUnwindTakesAStateAboveTheTipForALoss` and `TestAnUnwindAfterALossDoesNotTrustAProof`. The tester's three cases hold. No test kills the command between its steps.

## Cost

A damaged node or a copy that is given a height which the chain has not reached refuses until it has. Another unwind lowers that.

## Review

A tester who did not write the fix ran two of the first cases again on real processes at `79d6df9c`, and one in which older blocks were put back between two unwinds. All held. About 50 unwinds of sound nodes, many after a kill, left no report of damage. The command itself was not killed.
