# B1423. An import said that it had left out the blocks of the node's slice

## How it showed

Report `t-record/05`. Found by a tester (a model), on real processes. An import mended a block of a pruned node's slice, but listed it as left out, and the same command then exited with 1. Nothing was lost.

## Cause

Every height below the node's recent history counted as not kept.

## Fix

The slice's heights are taken out of that list. An import fails for keeping nothing only if all of its file is listed.

## Tests

`offline.TestAnImportDoesNotCountTheNodesSliceAsLeftOut` was seen to fail with either half of the fix taken out.

## Cost

None.
