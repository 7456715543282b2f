# B1058. The example sequencer exited at the first step of an upgrade

## How it showed

Report `tools/11`. Found by a tester (a model) on real processes. Its node lacked `tessel_checkCertifiable`, and the chain stopped, against the documented order of an upgrade.

## Cause

The example ended at any error of `Certify`.

## Fix

With such a node it checks the block and the last certified one by their headers, and then signs. Only logging the error kept the chain going, but stopped finality until the node was upgraded. Any other error is logged, and a later certificate covers that block.

## Tests

`TestTheChainGoesOnWhileItsNodeIsTooOldToCheckACertificate` was seen to fail without the fix. Since blocks are [settled first](../settled-finality.md), the example certifies nothing until such a node is upgraded.

## Cost

None.
