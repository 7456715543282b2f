# B365. A new rule and a lost header left a damaged node without a floor

## How it showed

Found by a developer who wrote the test that [B361](B361-final-ancestors-of-a-lost-tip.md) lacked, in the stages' harness. A node answered at block 8, and lost the header of block 7. A new rule refused block 8, and the node answered at 6.

## Cause

The search for a living ancestor of the ruled-out tip ended at the lost header, and took that to mean that there was none.

## Fix

An ancestor that is unknown counts as living, if it is above the highest certificate. The former head is then unknown.

## Tests

`TestATipThatANewRuleRefusesLeavesItsAncestorsAsAFloor` has four losses. The one above fails without the fix. It was not run on real processes.

## Cost

Such a node waits for that header and its blocks, and after a restart for a new block or `tessel db unwind`.

## Review

A tester who did not write the fix only read it, as the `tessel` program takes no rule. The search itself seems right. By the code it does not apply to damage that was found before the start: see [B361](B361-final-ancestors-of-a-lost-tip.md#review).
