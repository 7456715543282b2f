# B3912. Transactions that overtook an earlier one of their sender got hashes, and all but 64 were dropped

**Fixed.** Each signer keeps an accepted transaction until its nonce is spent, and offers it again if the pool has dropped it.

## How it showed

[The storm](../a-signer-to-deploy.md#the-storm) found it in one run, before any release. After the reorg, the busiest sender's next transaction waited 3 s in `tessel-engine`'s pauses, while 79 later ones were accepted. The 65th of those never reached a block, nor did any after it.

## Cause

geth keeps 64 of a sender's transactions behind a gap in its nonces. It answers for any more with a hash, and then drops them. A full pool also drops earlier ones, for a higher bid or to share its room.

## Fix

The first was a flag for geth, which the signer could not check, and which only moved the limit. Asking the pool whether it holds a transaction would not do either, since it may drop that later.

`engineapi/requeue_kept.go` has 65,536 transactions or 64 MiB, in memory. They go with the pool to a new leader, and to the disk at an unwind. The pool still chooses what goes into a block.
Half of the room is only for what the next blocks can take, so that free transactions behind a gap cannot shut out the others. With no room, here or in geth, a wallet gets `-32001`, which `tessel-engine` retries.

## Tests

"loses none of a hundred transactions that overtake an earlier one of their sender" and "loses none that a full pool drops, though the leader then dies", in `e2e/evm/signer.test.js`, and `engineapi/requeue_kept_test.go`. The devnet, and so the storm, now has geth's default pool.

## Cost

A standby recovers each transaction's sender, and every member reads each sender's nonce up to twice a second.
