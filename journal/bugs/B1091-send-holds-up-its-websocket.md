# B1091. A transaction held up every later call on its WebSocket, and each one of a batch waited for a leader anew

## How it showed

Report `rollup/05`. Found by a tester (a model) of the Ethereum connectors. Behind ten calls of `eth_sendRawTransactionSync`, a read took 20 s, and the ten went into ten blocks.

## Cause

The loop that reads a wallet's socket also waited for verdicts and receipts.

## Fix

It now hands such a message to a goroutine. Transactions take turns only until they have their verdicts, so their order holds. The 13 s for a leader count from a message's arrival, and a call to the node has a timeout.

## Tests

`TestTransactionsHoldUpNoReadOnTheirWebSocketAndKeepTheirOrder`, which was seen to fail without the fix, and `TestTheTransactionsOfABatchShareOneWaitForALeader`, in `engineapi`.

## Cost

A transaction that has waited 30 s for its turn gets -32005. A batch's reads are made after its transactions.
