# B1055. A signer was stuck for good if the blocks that it lacked were a gap at its node

## How it showed

Report `signers/09`. Found by a tester (a model) on real processes. A member's node had skipped ahead. The member never caught up, beside a live node (P91).

## Cause

Only `ErrPruned` led to a fetch of the state, and a gap gives `ErrUnknown`.

## Fix

The sequencer reads its node through one wrapper, which calls a final block pruned if the node lacks it. That serves the state, the engine and the fetch alike.

## Tests

`TestASignerFetchesTheStateIfItsNodeHasAGap` was seen to fail without the fix.

## Cost

Two more calls for a block that the node lacks.
