# B581. A halt that had outlived `blocks/` ended with a second restart, an import or another checkpoint

## How it showed

Found by a tester of the fix of B501, on real processes. A node with a checkpoint had halted on a certificate for a rival of its final block, and `blocks/` was deleted. It went live on that rival, against P38 and P8, after any of these: a second start without `--checkpoint` on a fetched state, `tessel db import`, a start with no checkpoint on a replayed state, and a raised checkpoint.

## Cause

Such a halt ended whenever the configured checkpoint differed from the one in `blocks.tail`, whether or not the halt rested on it. The tools, and a start without the flag, take their checkpoint from `blocks/`, which was lost.

## Fix

The exception is deleted. A halt whose evidence is lost stands under any terms. Its reason already asks for an empty directory.

## Tests

`stages.TestAHaltWhoseEvidenceIsLostOutlastsAnyCheckpoint` fails without the fix. It replaces `TestAHaltWhoseEvidenceIsLostEndsWithTheCheckpointThatItWasUnder`, which required the exception.

## Cost

A node that halted on a mistaken checkpoint, and also lost the record of that in `blocks/`, must begin again in an empty directory. With `blocks/` intact, correcting the checkpoint is still enough.

## Review

A tester who did not write the fix reran its four cases on real processes, once each, and also with `state/` lost and after `db export` from an older copy. The node stayed halted, and gave no answer.
With `blocks/` intact, correcting a mistaken checkpoint ended the halt in 54 rounds of 54, in each of which the first start with the right one was killed at a random moment.

The old test was wrong: it required a halt to end whose evidence could not be judged again, which P38 does not allow. The new one is stricter, and fails with the exception put back.
