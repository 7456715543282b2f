# B501. A halted node that lost `blocks/` went live on the rival of a final block

## How it showed

Found by a tester of the fix of B401, on real processes. A node had halted on a higher certificate for another branch. With `blocks/` deleted it followed that branch and answered queries, against P38 and P8.

## Cause

`blocks.tail` held the highest certificate and a conflicting one, but not the halt. A higher rival replaces the certificate, and is not recorded as a conflict.

## Fix

The tail also says whether the node has halted, and under which checkpoint. A start that learns of a halt only from there records it as `LostHalt`. Its evidence cannot be judged again, so it is meant to end only if the node had a checkpoint then, and is given another (but see the review). Otherwise it needs an empty directory, and its reason says so.

An operator who both deletes `blocks/` and replaces a checkpoint thus ends a halt of any cause, as one who deletes the whole directory does.

## Tests

`stages.TestAHaltOutlastsTheLossOfTheBlocks` and `TestAHaltWhoseEvidenceIsLostEndsWithTheCheckpointThatItWasUnder` fail without the fix.

## Cost

A field of 40 bytes in the tail, where older files have zeros. After such a loss, neither another rule nor `tessel db check --repair` ends a halt.

## Review

A tester who did not write the fix ran it on real processes. A node with no checkpoint stayed halted after the loss of `blocks/`, of its newest log, or of `state/` as well, with an older copy of `blocks/`, after `db import`, and when the tail was lost at a later start. So did one that was always given the same checkpoint. Both tests fail with the tail's field taken out.

The fix is not complete for a node that had a checkpoint, even one that has no part in the halt. With `blocks/` deleted, it went live on the rival of its final block in 3 runs of 3 of each of these:

- Its state was fetched, and it is started twice without `--checkpoint`. The first start stays halted but resets the state, and the second takes the checkpoint to be withdrawn. No test covers that exception.
- `tessel db import` is run before a start with the same checkpoint. The tools take the checkpoint from `blocks/`.
- Its state was replayed, and it is started with no checkpoint.
- The checkpoint is raised, as described above. P38 does not allow for that.

[B581](B581-lost-halt-ended-by-a-checkpoint.md) fixes all four: no checkpoint ends such a halt any more, and the second test above is replaced.
