# B445. `tessel db check` called a checkpoint damaged whose header was saved before it was given

## How it showed

Found by a tester of the operator's tools, on real processes.

A refused import left headers on disk, and the node was then started with a checkpoint among them. `db check` said that the checkpoint's block was damaged or missing.

## Cause

The header at which a node begins was marked final only when it was fetched, and it was not fetched if it could be read.

## Fix

A start that has yet to complete its snapshot marks that header if it is there, and deletes its rivals (`markStart`).

## Tests

`TestACheckpointWhoseHeaderWasSavedBeforeItWasGivenIsNotDamage`. The tester's script failed before the fix, and passes.

## Cost

One more read at such a start, and one commit if the mark is missing.

## Review

A tester who did not write the fix stopped or killed real nodes early in a snapshot, under changing checkpoints. None of 1,241 checks reported damage.

One case was left, in 3 runs of 3: if the only header saved at that height is a rival of the checkpoint, `db check` calls the height damaged until the checkpoint's own header has come. A random run met it too, with a wrong checkpoint.
