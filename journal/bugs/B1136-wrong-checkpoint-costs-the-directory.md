# B1136. A wrong `--checkpoint` can halt a node until its directory is emptied

**Partly open.** A node that has applied blocks of a losing branch under a wrong checkpoint still needs an empty directory.

## How it showed

Known as `K21`. Found by a model, in stories of `changed-terms` (P18, P69).

## Cause

There are two cases. Blocks that the node has applied on the way to a checkpoint stay final. And any halt became permanent if `blocks/` was lost, even one for a checkpoint that had only been mistyped.

## Fix

The second is fixed for a checkpoint that is not on the node's chain: the head record keeps that finding with its terms, so it ends with the checkpoint.

The first cannot be fixed within the promises. The node has reported those blocks as final, and its clients may have acted on that. Leaving them is a reorg below finality, which promise 4 forbids also after a restart.
Nor can the node tell which of two checkpoints is the wrong one. So it halts, and its operator decides by emptying the directory.

## Tests

`TestAHaltForAMistypedCheckpointEndsWithItThoughTheBlocksAreLost` was seen to fail without the fix. `TestBugAWrongCheckpointThatWasReachedCostsTheDirectory` is expected to fail.

## Cost

None.
