# B1082. Wallets went on getting removed blocks after a reorg to a heavier block that carried an ancestor of geth's head

## How it showed

Report `spec/07`. Found by a tester (a model) who checked the documents against the programs. The node was live at block 98, and wallets got block 102 with `/readyz` at 200. That broke promise 4.

## Cause

The follower took a node whose head is an ancestor of the client's for one that is behind, and counted waiting for it as success. Fork choice goes by weight, so a head can fall.

## Fix

The follower remembers the Tessel block that carried the client's head. If a proved node's lower head beats that block, the client goes back. Otherwise the follower waits and refuses reads. That includes a follower which has just started, and so remembers nothing.

## Tests

`TestGethFollowsAReorgToAHeavierBlockThatCarriesAnAncestorOfItsHead` in `examples/ethereum`, which was seen to fail without the fix.

## Cost

A follower that starts just after such a reorg refuses reads until the chain has a block that differs, or is as long again.
