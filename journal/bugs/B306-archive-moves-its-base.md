# B306. A power cut in a salvage could move an archive's base, even to below its checkpoint

## How it showed

Found by a reviewer of the fix of B58.

In a review of [B58](B58-repairs-of-the-state.md), a node with all its blocks and a checkpoint at block 70 mended its state at block 60. The power was cut before the copy was finished, and `state/damaged/` was gone, as it is by then on a small disk. The node came back with block 60 as its base. No value was wrong.

## Cause

Only the remains said that the copy stood in for a replay. Without them it was resumed as a fetched snapshot, which moves the base of a node with a checkpoint.

## Fix

A base of block 0 stays if the snapshot ends at a block up to which the node has itself checked every root, as it does without a checkpoint.

## Tests

`TestAnArchiveThatLosesItsRemainsAndThePowerKeepsItsBase` cuts the power at every durable write, and removes the remains. 14 of its cuts failed before the fix, and all pass.

## Cost

None known. A pruned node that has replayed from block 0 may now keep that base through a repair under a checkpoint.

## Review

Someone who did not write the fix read it and aimed tests at it. Everything that raises the record of checked blocks was read, and no way was found to keep block 0 over an unchecked state root. It could be kept over a block that a new rule had not judged: [B320](B320-lost-block-passes-a-new-rule.md).
