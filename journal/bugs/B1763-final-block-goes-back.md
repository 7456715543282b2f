# B1763. After a kill of geth, wallets' `finalized` block went back

## How it showed

Report `t-engine/03` of the third search. Found by a tester (a model) of the Ethereum connectors, with a real geth. A final payment was no longer final, with `/readyz` at 200, until the next block.

## Cause

geth kept its head and lost its last write, which was finality. The check before each read compared only the head.

## Fix

That check compares the final block too, and repeats the last choice if geth has lost it. It needs no node.

## Tests

`TestTheFinalBlockDoesNotGoBackWhenGethLosesItInACrash` in `examples/ethereum`, with the node up and down. It was seen to fail without the fix.

## Cost

One more call to geth in each check.
