# B551. After a kill, `db check --repair` had a node accept a block that breaks its rule

## How it showed

Found by a tester of the fix of B492, on real processes.

Blocks up to 15 were imported without an embedder's rule. The node found that block 11 breaks it, went back to 10, and was killed. After `db check --repair` it was live at 15, and the rule was never asked again.
Since the fix of B492 that also ended a true halt.

## Cause

The state on disk was still at 15. The repair removed the verdict, and a block is judged only as it is applied.

## Fix

The repair first takes the state on disk back below each such block, and forgets that later roots were checked. It keeps the verdict on a block that the state cannot leave, or that a damaged state has reached.

## Tests

`TestRepairLeavesNoStateBeyondABlockThatIsToBeJudgedAgain`. The tester's two cases pass on real processes.

## Cost

If the state is damaged, a verdict at or below its head is withdrawn only by a second repair, once the node has mended the state.

## Review

A tester who did not write the fix tried it on real processes, once each. With a new `RuleName` in place of the import, it held through a kill, a repair, a second new name, a damaged payload and a damaged state.
**It does not hold if a node with a checkpoint then fetches its state:** see [B560](B560-repair-ends-a-true-halt.md).

After a repair of a halted node, `db export` applied the block without the rule, and exported it. The node then refused to start, where it would have halted. That is [B662](B662-tool-applies-a-pardoned-block.md).
