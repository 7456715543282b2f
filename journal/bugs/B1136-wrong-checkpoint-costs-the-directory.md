# B1136. A wrong `--checkpoint` can halt a node until its directory is emptied

**A limit.** A node that has applied a losing branch under a wrong `--checkpoint` [halts, and must sync again](../../docs/limits.md#twin-faults-and-a-wrong-checkpoint).

A node that has applied blocks of a losing branch under a wrong checkpoint still needs an empty directory.

## How it showed

Known as `K21`. Found by a model, in stories of `changed-terms` (P18, P69).

## Cause

There are two cases. Blocks that the node has applied on the way to a checkpoint stay final. And any halt became permanent if `blocks/` was lost, even one for a checkpoint that had only been mistyped.

## Fix

The second is fixed for a checkpoint that is not on the node's chain: the head record keeps that finding with its terms, so it ends with the checkpoint.

The first has no fix within the promises. A node applies branch A under a checkpoint on it, reports A as final, and is then started under a checkpoint on branch B.
Either the first checkpoint was wrong or the second is, and the node is given exactly the same in both stories. In the second, following B would undo true finality and answer from a losing branch, against P35 and P36. So it must halt in both.

A certificate for B would tell the stories apart. But P36 makes the first checkpoint final too, P35 rejects a fork below it after a restart, and P38 keeps a node halted once a certificate has contradicted it.
Clients may have acted on A, so leaving it is the operator's decision. Nor would much be saved: the undo of final blocks is gone, so the state would have to be fetched or built again in any case.

The halt used to say only "check --checkpoint", to an operator who had just corrected it. It now names the remedy.

## Tests

`TestAHaltForAMistypedCheckpointEndsWithItThoughTheBlocksAreLost` was seen to fail without the fix. `TestAWrongCheckpointThatWasReachedHaltsTheNodeAndCostsADownload` is the first story.
`TestAWrongCheckpointTakesNoFinalBlockFromANodeThatHadTheRightOne` is the second, with the same inputs, so no node can follow the new checkpoint in only one.

## Cost

None.
