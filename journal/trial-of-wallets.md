# A trial of what wallets are promised

A tester (a model) that wrote none of [the signers' keeping of transactions](removed-transactions.md) tried [its promises](../docs/execution-clients.md#what-a-wallet-is-promised). Five bugs came of it, and the same tester fixed them.

## Method

The example's three signers ran as processes of their own, each with a node. Two providers each had a node, a stock geth 1.17.10 and `tessel-engine`. Blocks came every 500 ms, on four cores of an overloaded machine.
Four or six senders counted their own nonces, alone or in batches, and alternated between the providers. viem, by HTTP and WebSocket, and ethers chose theirs. Another wallet paid at one provider and cancelled at the other. No wallet repeated what had a hash.
Every send, answer and receipt was recorded, and judged against the last chain.

| Faults | |
|---|---|
| A | reorgs of 3 and 30 blocks, two in a row, and one to the genesis; the leader killed or frozen amid three more |
| B | a follower of `28fb20fa` as one provider; an unwind refused as final; one of 70; a full or slow disk under the leader's or the standbys' files, by strace; geth and `tessel-engine` killed; a frozen standby; the leader killed or frozen at the other steps of an unwind |

## Results

| Code | Runs | With a hash | In no block at the end |
|---|---|---|---|
| Before the fixes | 1 of A | 6,064 | 3,270 |
| With the first draft of them | 1 of A | 4,025 | 20 |
| With later drafts | 3 of A, 2 of B | 20,078 | 0 |
| With all | 1 of A | 3,028 | 0 |

The 20 were viem's and ethers', sent just before three reorgs. They had probably bid less than the base fee and still waited, but that run did not look into the pool. Later ones would have, and lost none.

In all eight runs every removed transaction came back in its old order. No receipt was of a transaction that the last chain lacked, or of a block that did not have it. No payment was made after its cancellation had a receipt.
A full disk at the leader or at both standbys refused the unwind, and said why.

The earlier scripts for B1900, B1905, B2121, B1087, B1088 and viem's nonce passed. That for B1087 needed another check that its reorg had hit, since the payment is now back in the first new block.

| Bug | |
|---|---|
| [B3280](bugs/B3280-payments-behind-removed-ones-are-dropped.md) | a busy sender's new payments were dropped after a reorg |
| [B3281](bugs/B3281-a-saved-pool-beats-a-later-cancellation.md) | a payment saved from the pool beat its cancellation |
| [B3282](bugs/B3282-going-back-drops-waiting-transactions.md) | waiting transactions were lost in three ways of going back |
| [B3283](bugs/B3283-a-timeout-drops-a-removed-transaction.md) | a client's timeout dropped a removed transaction |
| [B3284](bugs/B3284-refused-unwinds-reorder-blocks.md) | refused unwinds put a block before its parent |

A second tester (a model) then ran three new schedules of these faults, with three to five senders. Of 9,334 transactions with a hash none was lost, and all 7,420 in removed blocks came back in order.
Reading the fixes gave one more form of B3284, [B3351](bugs/B3351-refused-unwinds-in-pieces.md). The last of those runs had its fix.

## The deleted tests

35 tests went with the follower's ledger. Older bug pages still name some. Most held how it sent transactions again, which is no longer promised. Those of cancellations, deep reorgs, restarts and hung clients have successors as strict. Two promises had been left with no test:

- **A sender's new transactions wait for its backlog.** The behaviour had gone too, which is B3280.
- **A follower sends only during the call.** `TestATransactionIsNotSentAgainOnceItsWalletHasGoneOrItsOutcomeIsUnknown` now holds that.

Tests that use `reorgAndDrop` assert what they did before. Pending nonces after a reorg or a restart are checked less, because less is promised.

## Not tried

A power cut, a stock geth as a signer's client, full pools at a failover, EIP-7702, and a real balancer. A group of five and a reorg by finality were tried only with real engines in one process.
