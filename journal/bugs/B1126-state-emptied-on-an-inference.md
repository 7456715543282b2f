# B1126. A node emptied its whole state on a guess

## How it showed

Found by a model that reviewed the design. It covers `B58` (b), the stages' part of `K2`, and what made `store/02` so costly (P13). A state was emptied:

- after any failure for which no damage was found;
- after a salvage had failed, for whatever reason;
- if it was damaged and `blocks/` was lost or older;
- if it was damaged and the node was about to skip ahead;
- if its history was damaged and its head had not become final within a wait, though no peer had been heard.

## Cause

Nine places in the stages called `Reset`, and several of them as the last branch of a choice.

## Fix

[One function empties a state](../emptying-a-state.md), and needs a named proof. In the five cases above the node now does this:

- It stops, and keeps the files.
- It stops too, unless it keeps every block or the history is what failed.
- It waits for the certificates, and salvages the state. The state itself shows which roots it has checked, and the lost blocks become a gap.
- It keeps the state until the new one has been checked, as it does a sound one.
- It goes on waiting while nothing could replace the state.

With peers at hand that wait still ends, since fetching the state is then quicker than waiting longer. A node without a checkpoint may still have to replay: see [B1127](B1127-pruned-node-replays-for-one-bucket.md).

## Tests

`TestAFailedSalvageStopsAPrunedNodeAndCostsItNothing`, `TestADamagedStateKeepsItsSoundPartsThoughTheBlocksAreLostToo` and `TestAStateThatHasLostItsUndoIsKeptWhileNoPeerCouldReplaceIt` were seen to fail without the fix. `TestNoOtherStageEmptiesAState` holds the rule.

## Cost

After a failure that the node cannot explain, an operator must move `state/` away. `tessel db check --repair` leaves a damaged state that is ahead of the saved certificates to the node.
