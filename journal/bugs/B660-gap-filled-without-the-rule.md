# B660. Blocks that had filled a gap without the embedder's rule were never judged by it

## How it showed

Found by a tester of the fix of B503, by reading, against P38. A test of the stages confirmed it.

An embedder's node has a gap with a final block that its rule refuses. The gap is filled with no rule, as by `tessel db import`, or under another. The node was then live under its rule, though it did not serve the block.

## Cause

A start applies a new rule only to the blocks above the base. Those up to it are judged only as they leave a gap.

## Fix

A start with no rule saves the open gaps as `UnruledGaps`. A start with a rule opens those again, and also every height up to the base that may have been passed without that rule.
The repairer then reads and judges the blocks, and fetches none that is on disk.

## Tests

Both cases of `stages.TestBlocksThatFilledAGapWithoutTheRuleAreJudgedByIt` fail without the fix.

## Cost

After such a start, a node that has skipped reads those blocks once more. Meanwhile it lists them as gaps and does not offer them to peers. It answers queries, as it does beside any gap.

## Review

A tester who did not write the fix had `tessel node`, which has no rule, fill an embedder's gap, in one run on real processes. The embedder's node then halted on the block, and gave no answer.
With valid blocks, a new rule name left it live with no gap, and `db check` and `db export` passed. `db import` itself was not tried. Nothing was found.
