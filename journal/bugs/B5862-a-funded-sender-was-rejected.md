# B5862. A wallet that had the receipt of its funding was rejected for lack of funds

**Fixed.** The signer now waits for a pool that is behind the chain.

## How it showed

A model, as a tester, saw it once on starved cores. A model, as a developer, repeated it on real processes: with 300 ms added to each choice of head at the signer's geth, ten payments of ten got `insufficient funds`, and on a loaded machine three of ten did with nothing added. Wallets do not send again after that.

## Cause

A block leaves the signers before their own geth takes it as its head, and the pool sees it later still. The pool's verdict was passed on as final.

## Fix

After that verdict the signer reads the sender's balance in the block that is being signed, and at the head. If either covers the cost, it offers the transaction again for up to 1 s, and then answers `-32001`.

## Test

`TestAPoolThatHasYetToSeeASendersMoneyRejectsNothing` fails without the fix. The case above passes.

## Cost

A transaction that cannot be paid for takes one or two more calls of geth. A sender whose earlier transactions take its old balance can still be rejected in that moment.
