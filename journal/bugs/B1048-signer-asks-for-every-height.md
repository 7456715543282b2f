# B1048. On a moved chain, a signer without a state asked for every height from 1

## How it showed

Reports `signers/03`, `record/01`, `tools/09`. Found by testers (models) on real processes. With a first block at 9,000,000, the chain would have stood still for half an hour or more (P91, P94).

## Cause

An empty state is at height 0, and the search for the node's next header went up to the journal's highest block.

## Fix

A height below the first block counts as pruned at once. On any chain the search ends at the first height of which the journal has no block, since nothing above that could be linked.
The package's other uses of height 0 stand for the empty state, and are right.

## Tests

`TestASignerOfAMovedChainAsksForNoHeaderBelowTheFirstBlock` was seen to fail without the fix.

## Cost

None.
