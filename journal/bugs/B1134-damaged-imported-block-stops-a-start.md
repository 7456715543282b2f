# B1134. After `db import`, one damaged final block kept an embedder's node from starting

## How it showed

Report `leads/13`, the rest of `B906`. Found by a tester (a model), on real processes. A peer had the block, but every start asked for an empty directory (P13, P18, P19).

## Cause

A start applies the rule to the blocks that a tool has spared it. It had no way to put that off for a block that it could not read, and could not undo.

## Fix

Such a height stays in `Progress.Unruled`. The repairer keeps it in the gaps, fetches it and judges it. Until then the node refuses queries and does not prune it, and it halts if the block breaks the rule.

A *new* rule is still refused in that case. It is taken up only if no final block breaks it, and the node can first repair the damage under its former terms.

## Tests

`TestADamagedFinalBlockThatWasSparedTheRuleIsFetchedAndJudgedBeforeAnyAnswer`. It was seen to fail without the fix.

## Cost

None.
