# B1780. After a restart of `tessel-engine`, a reorg of over 64 blocks lost accepted payments

## How it showed

Report `t-engine/08`. Found by a tester (a model) of the Ethereum connectors. A payment was in a block that was not final. `tessel-engine` was restarted cleanly, and one block then replaced 70. The payment was never sent again, though geth had met no fault. A transaction is promised to outlive a reorg.

## Cause

The ledger is in memory, and a restart refilled it only from the client's pool. geth's pool takes nothing back if its head moves by over 64 blocks.

## Fix

The follower notes each head that it has the client leave, including in a reorg that happened while it was down. The proxy reads that branch from the client by hash, and puts its transactions in the ledger (`engineapi/removed.go`). It stops doing so once the height at which it started is final.

- **Memory.** They fill at most half of the ledger, lowest block first, and evict nothing. What does not fit is logged.
- **Time.** A round reads for 3 s, and the next goes on from there. A pending nonce reads first too, or a wallet could use a payment's nonce again.
- **The sequencer.** They are sent within the limits of any other resend, after those of wallets that this run has served.
- **Cancellations.** They replace nothing in the ledger, the latest branch is read first, and one whose nonce the new branch has spent is dropped as in B1098.

Two other designs were considered, and not built. The report's gives the transactions to the client's pool, which drops them when it is full, and where one could outbid a later cancellation. Reading every block above finality at each start would cost that much when there is no reorg.

`tessel-engine` still saves nothing. If it is killed in the seconds between such a reorg and the round that refills the pool, both have lost the transactions, which is the limit that the guide states ([B1905](B1905-restart-just-after-a-deep-reorg.md)).

## Tests

`TestAPaymentOutlivesARestartOfTheProxyAndAReorgThatIsTooDeepForGethsPool` in `examples/ethereum` uses a real geth, and was seen to fail without the fix. The report's script showed the bug before, and does not now.

In `engineapi`, with a fake client: `TestRemovedBlocksAreReadUntilThoseFromBeforeTheStartAreFinal`, `TestThePendingNonceCountsARemovedTransactionAtOnce`, `TestARemovedBlockRevivesNoTransactionThatWasCancelled`, `TestRemovedBlocksFillOnlyTheirShareOfTheLedgerAndTheLowestComeFirst` and `TestASequencerThatHasTheRemovedTransactionsIsNotFlooded`. Each was seen to fail with the reading switched off.

## Cost

Until the height of the start is final, a reorg costs two calls for each removed block, and a batched call and a recovered signature for each of its transactions. Those include other providers', as they do in geth's pool after a shallow reorg. Each pending nonce checks the client twice in that time. None of this was timed.
