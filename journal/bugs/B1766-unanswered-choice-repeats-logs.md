# B1766. A stall of geth for over 30 s gave wallets a block's logs twice

## How it showed

Report `t-engine/05` of the third search. Found by a tester (a model) of the Ethereum connectors, with a real geth. It broke promise 4, with no reorg at all.

## Cause

A choice of head timed out, and geth carried it out when it woke. The follower had by then read the former head, and chose that again, which it meant as no change.

## Fix

A choice that gets no answer ends the epoch, and closes the gate until a whole step has succeeded.

## Tests

`TestNoFilterOutlastsAChoiceOfHeadThatGethHasNotAnswered` in `examples/ethereum`, which was seen to fail without the fix.

## Cost

Wallets must make their filters and subscriptions of logs again after such a stall.
