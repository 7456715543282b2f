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
