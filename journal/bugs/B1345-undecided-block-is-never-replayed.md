# B1345. `Replayed` never heard of a block that committed after `Proposal.Wait` had given `ErrUndecided`

## How it showed

A tester (a model) suspected it by reading, and a developer (a model) showed it with fake nodes. The error promises that `Lead` passes such a block to `Replayed` (P91). A program that relied on that would take a confirmed block for lost.

## Cause

Only `Seal` and `Extend` noted that their caller had not learnt the outcome.

## Fix

`Wait` notes it too. `Lead` then tells `Replayed`, unless a later `Wait` has returned the block first.

## Tests

`TestLeadTellsOfABlockThatCommitsAfterItsWaitHasEnded` was seen to fail without the fix.

## Cost

None.
