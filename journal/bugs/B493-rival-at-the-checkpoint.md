# B493. `db check` called a sound disk damaged if it had a rival of the checkpoint's header

## How it showed

Found by a tester of the fix of B445, on real processes.

A node with the headers of a branch that had lost was given a checkpoint, and was stopped before it reached a peer. `db check` reported the checkpoint's block as damaged.

## Cause

The check allowed for a checkpoint whose header has yet to come only if nothing at all was saved at that height.

## Fix

It looks for the checkpoint's own header.

## Tests

`TestARivalHeaderAtACheckpointWhoseOwnHasYetToComeIsNotDamage`. The tester's case passes on real processes.

## Cost

None.

## Review

A tester who did not write the fix read it and ran the case again on real processes, and it passed. Apart from this fix, the check also fails on a sound disk after a skip, until a peer has supplied the skipped blocks: it counts them as "damaged or missing".
