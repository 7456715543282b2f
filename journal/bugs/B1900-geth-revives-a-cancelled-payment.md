# B1900. After a deep reorg geth revived a cancelled payment, and `tessel-engine` sent it

**Fixed.** A follower puts nothing into its geth's pool, and sends nothing from it.

## How it showed

Report `t-clients/05` of the fourth search. Found by a tester (a model) of the Ethereum connectors. A wallet paid through `tessel-engine`, and cancelled at the sequencer. The cancellation was in a block for 10 s, and then one block replaced 90. The payment was made 48 s later.

## Cause

geth tracks what it is given by `eth_sendRawTransaction`, and each minute puts back into its pool any whose nonce is unspent. The ledger had dropped the payment (B1098), but took it from the pool as a new one.

## The first fix

The ledger remembers the hash of each version that lost its nonce to another in a block, for the latest 16,384 nonces (`engineapi/cancelled.go`). It takes none of those from the pool, unless [a later branch has had it](B1970-cancelled-for-good.md). A wallet may still send one again. geth counts the revived payment in its pending nonce, which would leave a gap that nobody fills, so the proxy discounts it.

The tester also read that a pending nonce between two reorgs made the later branch's cancellation give way to the earlier branch's payment. Each reclaimed transaction now has its branch's number, and the later one wins.

**What is left.** After a restart the proxy sees one transaction in the pool, and another with that nonce in a removed block. Either may be the cancellation: B1780's tests have the opposite case, with the same prices. Only saved state could tell them apart, and `tessel-engine` saves nothing. `--txpool.nolocals` avoids it. The guide's command leaves that out, since geth would then keep no transaction through its own restart.

## Its tests, which went with that code

`TestACancelledPaymentThatReturnsToTheClientsPoolIsNeitherSentNorCounted`, `TestACancelledPaymentDoesNotDisplaceACancellationThatCameFromThePool` and `TestALaterBranchsCancellationWinsThoughThePaymentWasReadFirst`, with a fake client. Each was seen to fail without the fix. The report's script no longer shows the bug. `TestBugACancelledPaymentInTheClientsPoolIsNotSentAfterARestart` is expected to fail.

## Its cost

By arithmetic about 3 MiB when full, and at most 12. After the first cancellation or speed-up, each pending nonce takes one more call to the client.

## Fix

[A follower keeps no transaction](../removed-transactions.md), and the signers offer removed ones again. That page has the cost.

## Tests

`TestATransactionNeverGoesToTheClientAndSoDoesNotWaitForOneThatHangs`, which fails on the old proxy. `TestACancellationByAnotherRouteOutlivesADeepReorgAndARestartOfTheProxy` has the whole history, with a real geth.
