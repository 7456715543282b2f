# B1098. After a reorg, `tessel-engine` sent a payment that its sender had cancelled

## How it showed
Report `t-wallets/01`. Found by a tester (a model) of the newest fixes. A wallet paid through `tessel-engine` and cancelled by another route. A reorg removed the cancellation, and the payment was then made. The cancellation should have outlived the reorg, since geth's pool had it. This came with the fix of B1087, and was never released.

## Cause
The ledger kept a transaction whose nonce was spent, whichever transaction had spent it. It also never let one from the client's pool replace one from a wallet.

## Fix
A transaction whose nonce is spent and which has no receipt is forgotten. The head is checked again after the receipts, so that a reorg in between does not pass for a replacement. A pending transaction of the pool also replaces a wallet's if both its prices are higher, which covers a block that comes and goes between two rounds.

Remembering a receipt across reorgs would save calls, but the new branch may have spent the nonce with another transaction. So every receipt is asked for again.

## Tests
`TestAReorgRevivesNoTransactionWhoseNonceAnotherHadSpent` and `TestATransactionInThePoolReplacesAWalletsOnlyIfItBidsMore`. Both were seen to fail without the fix.

## Cost
One receipt is read for each transaction that enters a block, and again after each reorg until it is final. They go in batches of 1,000. The time was not measured.
