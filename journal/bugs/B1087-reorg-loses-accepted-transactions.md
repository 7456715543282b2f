# B1087. A reorg, or a failover while geth was down, lost accepted transactions for good

## How it showed

Report `rollup/06`, and the known issue `K5`. Found by a tester (a model) of the Ethereum connectors. A payment was valid, but in no block and no pool, 70 s after a reorg. That broke the promise that a transaction outlives a failover or a reorg.

## Cause

Only geth's pool remembered transactions. geth puts none back after a reorg of over 64 blocks, and drops one whose funds the reorg took back. One that was accepted while geth was down never reached it.

## Fix

The proxy keeps each accepted transaction in a bounded ledger in memory, until its nonce is spent in a final block. It resends from that, refills the client's pool from it, and counts it in pending nonces. The pool in turn refills the ledger after a restart of the proxy.
A file would outlast a restart of both, but `tessel-engine` promises to save nothing.

## Tests

`TestATransactionThatWasAcceptedWhileGethWasDownOutlivesAHandover` in `examples/ethereum`, which was seen to fail without the fix. In `engineapi`, `TestAnAcceptedTransactionIsSentAgainUntilItIsFinalThoughNoPoolHasIt` and `TestThePendingNonceCountsAcceptedTransactionsUnlessTheyCannotBeExecuted`.

## Cost

Up to 64 MiB, a recovered signature for each transaction, and every 3 s a nonce for each sender that waits.
