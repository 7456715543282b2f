# B501. A halted node that lost `blocks/` went live on the rival of a final block

## How it showed

Found by a tester of the fix of B401, on real processes. A node had halted on a higher certificate for another branch. With `blocks/` deleted it followed that branch and answered queries, against P38 and P8.

## Cause

`blocks.tail` held the highest certificate and a conflicting one, but not the halt. A higher rival replaces the certificate, and is not recorded as a conflict.

## Fix

The tail also says whether the node has halted, and under which checkpoint. A start that learns of a halt only from there records it as `LostHalt`. Its evidence cannot be judged again, so it ends only if the node had a checkpoint then, and is given another. Otherwise it needs an empty directory, and its reason says so.

An operator who both deletes `blocks/` and replaces a checkpoint thus ends a halt of any cause, as one who deletes the whole directory does.

## Tests

`stages.TestAHaltOutlastsTheLossOfTheBlocks` and `TestAHaltWhoseEvidenceIsLostEndsWithTheCheckpointThatItWasUnder` fail without the fix.

## Cost

A field of 40 bytes in the tail, where older files have zeros. After such a loss, neither another rule nor `tessel db check --repair` ends a halt.
