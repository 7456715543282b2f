# B361. A reorg that ruled out the tip left a damaged node without a floor

## How it showed

Found by a tester of the stamps of [B08](B08-answers-from-the-past.md#the-stamps), on real processes. A node answered at block 60, and one byte of block 57 was spoilt while it was down. A reorg of one block became final. The node then answered at 56.

## Cause

The fix of [B360](B360-tip-ruled-out-on-another-branch.md) took a ruled-out tip on the head's own chain to leave no floor. But its surviving ancestors had been answers too. The waits that the stamps removed had covered that.

## Fix

After any loss a node waits until its head is as high as the highest certificate, since what finality leaves of a tip is no higher. If a ruled-out tip has a living ancestor above that which the node lacks, as a new rule can cause, the former head is unknown.

## Tests

`TestATipThatFinalityRulesOutLeavesItsFinalAncestorsAsAFloor` fails without the fix, and the real case passes. The test for a new rule came later, and showed [B365](B365-new-rule-and-a-lost-header.md).

## Cost

A damaged node refuses while a final block above its head is withheld.

## Review

The tester who found it ran the case again on real processes, four times, once with two restarts during the wait. No answer was too low, nor in 35 random losses amid reorgs. The case of a new rule was not tried.

A second tester found the fix incomplete, on real processes at `7948b889` and `487927f3`. It applies only if the start itself finds the damage.
If `db check --repair` had found the spoilt byte, or the live node had, nothing saved that as a loss, and the node again answered at 56, in 16 runs of 16. Without the repair it held, in 4 of 4.
