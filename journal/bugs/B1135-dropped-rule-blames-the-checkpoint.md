# B1135. After an embedder's rule was dropped, a node stalled in silence, or halted and blamed its checkpoint

## How it showed

Known as `K22` and `W10`. Found by a model, in five stories of `changed-terms`, against P87 and P38. The scenario and the manual were at first given a workaround: a rule of another name that accepts every block.

## Cause

A start with no rule kept the last rule's verdicts, because the stages could not tell a node from a tool such as `tessel db import`, which never has the rule.

## Fix

A node's first start without its rule withdraws the marks on invalid blocks, as a start with another rule does, and logs a warning. A tool still keeps them. The workaround is gone.

The rule's name stays on disk, marked as dropped. So later starts withdraw nothing, and if the rule returns, it judges just the blocks that it was spared. An earlier release takes that for another rule's name, and judges all.

The first fix only named the rule in the halt and in a warning. That left the node stuck on a valid chain.

## Tests

`TestAHaltThatARuleHasCausedNamesItAndEndsWithIt`, `TestARuleThatReturnsRefusesAgainWhatWasAppliedWithoutIt`, `TestAToolKeepsTheVerdictsOfTheNodesRule` and `TestOnlyTheFirstStartWithoutARuleWithdrawsVerdicts`. The first two were seen to fail without the fix.
The outside check's `changed-terms` now recovers with no rule too.

## Cost

One run of plain `tessel node` on an embedder's directory can apply a final block that the rule had refused. The embedder's next start then fails, and names that block. That was already so for any block which arrived during such a run.
