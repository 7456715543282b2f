# B5112. Without `--txpool.nolocals`, geth can bring back a waiting transaction that the signers have given up

**Open.** If a signer's geth lacks the guide's `--txpool.nolocals`, a transaction that was given up while it waited can be executed later. Give it that flag.

Kind: data. Promise: P107.

## How it showed

It is what remains of K15 and `v-evm/04`, which a model, as a tester, found. It has been shown only in the test below. What a reorg has dropped [stays out](B5102-dropped-transactions-came-back.md) with or without the flag.

## Cause

Without the flag geth offers its pool each transaction again every minute, until the nonce is spent. The signers remember a drop for lack of funds only in memory, for 3 hours, and an expiry not at all. They let a block have a transaction that they know nothing of, since a lone signer that restarts has only its pool.

## What was tried

No call shows whether geth has the flag, and only a funded account could provoke the difference. Saving these drops as a reorg's are would let any sender grow the file for good, by thousands of hashes for each transaction that it pays for.
A fix would have a lone signer save what it keeps. Blocks could then be limited to kept transactions, and no pool would be adopted.

## Test

`TestAWaitingTransactionThatWasGivenUpStaysOutAfterARestartThoughThePoolHasItBack` in `engineapi` is expected to fail.
