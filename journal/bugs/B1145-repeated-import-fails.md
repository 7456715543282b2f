# B1145. Repeating a `db import` that had succeeded exited with 1

## How it showed

Report `t-stages/04`. Found by a tester (a model) of the newest fixes, on real processes. An archive's export was imported twice into a node that began at a checkpoint. It came from the fix of [B1162](B1162-export-and-import-of-a-moved-chain.md).

## Cause

An import failed if it left out any block and saved none. So the same file and the same resulting directory gave two exit codes.

## Fix

That part of the fix is undone: an import fails only if the whole file is too old. It still names the blocks that it leaves out.

## Tests

`TestAnImportSaysWhichBlocksAreTooOldAndCanBeRepeated`.

## Cost

None.
