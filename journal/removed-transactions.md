# Who keeps a wallet's transaction

`tessel-engine` used to keep each accepted transaction in memory, and send it again after a failover or a reorg. Now a follower keeps none, and the signers do it: `engineapi.Requeue`.
[The guide](../docs/execution-clients.md#what-a-wallet-is-promised) has what a wallet is promised.

## The problem

A follower cannot know what a sender did by another route, and it has no disk. Sixteen bug pages name that code, and three stayed open: it made a cancelled payment ([B1900](bugs/B1900-geth-revives-a-cancelled-payment.md), [B2121](bugs/B2121-cancellation-between-two-rounds.md)), or lost one ([B1905](bugs/B1905-restart-just-after-a-deep-reorg.md)).
With real processes, a tester (a model) got the second and the third in three tries of three. By their source, op-geth and op-reth forward once and keep nothing, and Nitro's sequencer itself orders messages again after a reorg.

## Options

| Question | Chosen | Against |
|---|---|---|
| Who keeps them | The signers, who alone see every version and decide the unwind | A disk for each follower still cannot see a cancellation that went elsewhere |
| How they return | As the exact list of a block, by `testing_buildBlockV1` | The tester's prototype fed them to the pool: 2,500 were back in 6.1 s. But a pool orders by price, lets a dearer payment replace a removed cancellation, and queues only 64 of a sender. The Engine API itself takes no list |
| Where they are saved | At a majority, before the unwind commits. A new leader asks a majority | The prototype had each member save in `Rewind`. A member that is a block behind never applies the removed block, so has nothing to save, and may lead next. The group's log would serve too, but knows nothing of transactions and needs a new kind of entry |
| What a hash means | A majority's pools have it, and a new leader asks a majority for theirs | The prototype answered after one copy or 500 ms, so a leader that was cut off gave hashes for nothing |
| What is recorded of progress | Nothing: a transaction waits if its nonce is unspent at the head | A saved cursor can disagree with a block that was built but not committed |
| Which version of a nonce wins | That of the latest branch, and any block's before a pool's | By price, a cancellation can lose to its payment |
| When they are forgotten | Once finality is 1,024 blocks past them, and never before an earlier branch | At finality itself, a backlog that is longer than the wait for it would be cut off. By the clock, a long outage would lose them |

## What was not expected

- **Packing raises the base fee.** Thinly spread transactions fill a few blocks, and one that bid little is then invalid. So a block ends before it, and empty ones follow until the fee has fallen. That takes about as many blocks as the full ones.
- **The pool is part of what a reorg removes.** It drops a waiting transaction whose sender's money is gone for a moment ([B3041](bugs/B3041-the-example-empties-its-pool.md)).
- **A wallet is given a spent nonce just after a reorg.** The pool would take that transaction, and the removed one would then beat it. So the leader rejects it.
- **A replaced leader can still reach a standby** after the new one has read that standby's pool. So a copy and a request for the pool each carry their term, as Raft's messages do.
- **Anyone can fill a pool with transactions that cannot go in.** Finding each by trial would have held up dozens of blocks, so those with a gap or a low bid are left to the pool unseen. That lost some, and revived others, so now [all go back into the pool](bugs/B3281-a-saved-pool-beats-a-later-cancellation.md).
- **A pool silently drops what waits behind a removed transaction,** so [such a sender is held back](bugs/B3280-payments-behind-removed-ones-are-dropped.md).
- **The client does not say which transaction of a list it refuses.** `Build` bisects, and reads the cause from the block before it, not from the error's words.

## Measured

The example's three signers ran in one process, and a node, a stock geth 1.17.10 and `tessel-engine` in three more. Blocks came every 250 ms, on four cores of a busy machine. The figures for `28fb20fa` are the tester's.

| Case | `28fb20fa` | Now |
|---|---|---|
| A cancellation by another route, and at once a reorg of 67 | the payment was made, 3 of 3 | the cancellation held, 5 of 5 |
| A reorg of 80, and `kill -9` of `tessel-engine` | the payment was lost, 3 of 3 | it was back, 3 of 3 |
| The same, and the leader stops 100 ms after the reorg | | it was back, 2 of 2 |
| A cancellation, a reorg of 90, and a restart | not reproduced in one try | it held, 2 of 2 |
| A reorg of 72 with 2,500 payments | | all were back in their old order, 2 of 2, after 1.3 and 1.6 s |
| A handover amid 120 payments | | all had receipts, 3 of 3 |

Two storms of 100 s had 20 senders, who never sent a transaction again once they had its hash. Together they had 31 reorgs of up to 80 blocks, 23 handovers, 5 kills of `tessel-engine` and 2 ends of the leader.
All 28,761 accepted payments had receipts, and the payee had just their sum. A hash took 8 to 9 ms at the median, and 1.1 to 1.3 s at the 99th percentile.

The example's engines are in memory, so no signer was killed and started again. `requeue_test.go` opens a `Requeue` again from its file, over a real engine.

## Costs

- Each transaction takes one round trip more, to the nearest majority, and is checked by every member's client.
- A new leader takes no transaction until it has heard from a majority. It waits 250 ms for a member that hangs.
- `testing_buildBlockV1` was run only on geth 1.17.10. A client without it builds no block while a removed transaction waits, and says so.
- A pending nonce no longer counts a transaction that has waited for 30 s, and a pending transaction is not found by its hash.
- A standby that misses both a cancellation and the block that had it still has the payment in its pool. If the removed cancellation then cannot be executed, and that member leads, the payment can be made.
