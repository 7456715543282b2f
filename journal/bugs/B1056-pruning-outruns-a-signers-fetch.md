# B1056. A signer could not fetch its state while finality caught up

## How it showed

Reports `leads/06`, `K28`. Found by a tester (a model) on real processes. `Open` failed, though no step of finality was over half of `--history` (P64, P91).

## Cause

The fetch moved on with finality, and needed blocks that the node pruned as soon as they were final.

## Fix

The fetch asks the node to hold one final block's state. The node then keeps the later blocks too, during the fetch and for as long again. If it refuses or ends the hold, the fetch moves on with finality.
A signer that applies blocks more slowly than the chain makes them cannot catch up by any means.

## Tests

`TestASignerFetchesTheStateWhileFinalityCatchesUpAndItsNodePrunes` was seen to fail without the fix.

## Cost

The node keeps more history meanwhile.
