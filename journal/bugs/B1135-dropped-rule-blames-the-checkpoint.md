# B1135. After an embedder's rule was dropped, a node stalled in silence, or halted and blamed its checkpoint

## How it showed

Known as `K22`. Found by a model, in stories of `changed-terms`. A halt must say why (P38).

## Cause

A start with no rule keeps the last rule's verdicts, and nothing said so.

## Fix

Such a start warns, and a halt for an invalid block names the rule and the remedy: a start with a rule of another name.

The verdicts still stand, as the manual promises. Were they dropped, one run of plain `tessel node` on an embedder's directory could apply a final block that the rule refuses, which cannot be undone.
For a like reason `db check --repair` keeps them while a snapshot might pass those blocks unjudged.

## Tests

`TestAHaltThatADroppedRuleHasCausedNamesThatRule`. It was seen to fail without the fix.

## Cost

None.
