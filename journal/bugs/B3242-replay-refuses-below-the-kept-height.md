# B3242. A replay refused queries until the chain was as high as the state that it replaced

**Fixed.** If a shorter branch won while a state was being replayed, the node reached the tip and still refused.

## How it showed

The job `storm-stalled` failed in CI, and a tester (a model) traced it. A node lost a file of history at block 451, in a stall of finality. A reorg then took the chain to a heavier block 29.
The node replayed that in moments, and said that it was building its state until the run ended.

## Cause

The refusal compared only heights.

## Fix

It also ends once the head beats the old state's block, or finality has ruled that out. If that header is gone, it lasts only while the best chain is as high, and the head record decides otherwise, as for a state that is lost.
The old state is still kept until finality has passed its height.

## Tests

`stages.TestAReplayOfAShorterBranchThatHasWonAnswersBelowTheKeptStatesHeight`, for a branch that wins by weight or by finality, with the old headers and without.

## Cost

None.
