# B1573. `tessel_checkCertifiable` approved any `previous` that was older than the node's headers

## How it showed

A tester (a model) that checked a record of calls gave a false `previous` to a node that had begun from a higher checkpoint, and got `true`. The manual says that the block must descend from it.
A watcher that asked a node with a checkpoint on a dead branch could so sign a conflict with its own last certificate.

## Cause

The check let a header that the node had never had pass for one that matched.

## Fix

The node refuses what it cannot compare, and says to ask another or to lower `--checkpoint`. A block from before a moved chain's first is still let pass, since no node can have it.

## Tests

`node.TestAPreviousBlockBelowTheNodesHeadersIsNotTakenOnTrust`, which was seen to fail without the fix. It also follows the advice.

## Cost

A watcher's node must have the header of the last block that the watcher has certified.
