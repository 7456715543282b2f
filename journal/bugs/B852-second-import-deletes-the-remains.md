# B852. With `blocks/` lost, a second import still deleted what was left of a damaged state

## How it showed

Found by a tester of the fixes of B741 to B745, on real processes, against P13 and P75.

A pruned node had lost an undo file and `blocks/`, and had been repaired. The first import of five blocks kept the 43 MB of remains, and the second deleted them.

## Cause

[B744](B744-tools-delete-the-remains.md) let a tool drop them once the state had come as far as the blocks said that it had. That record was lost with the blocks.

## Fix

A tool never drops remains. The node does, at its next start.

## Tests

`offline.TestNoImportDeletesRemainsWhoseBlocksAreLost`. The tester's cases keep the remains, on real processes.
After those imports the node went on from block 5 and did not copy the remains, which it does without them. That is one more case of [B58](B58-repairs-of-the-state.md#what-is-left).

## Cost

Remains take disk until the node is next started.

## Review

A second tester ran it on real processes. The 51 MB of remains outlived two imports of five blocks, an export, a second repair, an unwind and an import of the whole chain. With `blocks/` in place they outlived an export that rebuilt the state.
The next start deleted them each time, and all values were right. The new test fails without the fix, and no existing test was changed.
By reading, a tool still drops remains when the disk is nearly full, as the node does.
