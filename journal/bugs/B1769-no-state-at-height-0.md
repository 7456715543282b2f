# B1769. A chain cannot begin with a state at height 0

**Open.** A chain cannot begin with a state at height 0, or above height 2^52. Such a genesis is refused with the reason, so begin at height 1.

Kind: lesser. Promise: The contract's "any height".

## How it showed

`X34`. Found by a reader (a model) of the manual. The contract lets the first block have any height and any root.

## Cause

[Height 0 stands for the empty state](../moving-a-chain.md#a-first-block-at-any-height) in some 60 places, many of which handle damage. The upper limit keeps heights and weights exact as JSON numbers.

## Fix

None was tried. Nothing is lost or answered wrongly, and a change to those places would risk both.

## Tests

`chain.TestAChainMayBeginWithAStateAtHeightZero` is expected to fail.

## Cost

None.
