# B335. A start that could not note a loss mended it all the same, and the next forgot it

## How it showed

Found by a reviewer of the fix of B08.

In the third review of [B08](B08-answers-from-the-past.md), by reading, and then in the stages' harness. A node that had answered at block 12 had older copies of its blocks and tail, and had lost `blocks/FORMAT` or a log's name.
Its start could not create `blocks/damage-found`, as on a full disk, and failed. The next start saw a sound disk, and answered at block 2.

## Cause

The error from writing the note was kept until the end of the recovery, which meanwhile mended the files. A rename needs no room.

## Fix

Wherever a recovery is about to mend something, it now stops at once if the note cannot be written (`reportAndNote`).

## Tests

`TestAStartThatCannotNoteALossMendsNothing` is the first case. It failed before for both files, and passes. The other places that mend, such as the pages of the index, follow the same rule and have no test of it.

## Cost

None: such a start failed before too.

## Review

Someone who did not write the fix read it, and failed each write of the store's recovery in turn, after each of four kinds of loss (`TestOneFailedWriteAmidTheStoresRecoveryForgetsNoLoss`). No start that failed made the next forget the loss.
A damaged page of the index was not tried, and the fix was not undone.
