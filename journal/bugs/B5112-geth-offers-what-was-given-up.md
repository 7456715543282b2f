# B5112. Without `--txpool.nolocals`, geth brought back a waiting transaction that the signers had given up

**Fixed.** `tessel-signer` builds blocks only of what the signers keep, and saves that itself.

## How it showed

It is what remained of K15 and `v-evm/04`, which a model, as a tester, found. A model, as a developer, then showed it on real processes. A lone signer dropped a payment that could not be paid for, and was restarted. The sender paid again, geth offered the old payment, and the payee had 0.2 ether for 0.1.

## Cause

Without the flag geth offers its pool each transaction again every minute, until the nonce is spent. The signers remembered such a drop only in memory, for 3 hours, and an expiry not at all.
They let a block have a transaction that they knew nothing of, since after a restart the pool was their only record.

## Fix

The pool is now only a cache. Each signer appends what it keeps and drops to `kept-1-*` in its directory, and reads that at a start. It syncs a drop before it confirms that, and does not wait for the disk otherwise.
A directory that an earlier release has used adopts the pool once. If an old transaction in the pool blocks a new one's nonce, the sender gets `-32001` and the pool is emptied.

| Considered | Why not |
|---|---|
| Save every drop for good, as a reorg's are | Any sender could grow the file by thousands of hashes for each transaction that it pays for |
| Find geth's tracker in `debug_stacks`, and refuse to sign | It rests on a goroutine's name, and would stop a chain for a flag |
| Pebble's record log | Its reader takes damage in the middle for a torn end, and so would lose later drops in silence |

## Tests

`TestAWaitingTransactionThatWasGivenUpStaysOutThoughThePoolHasItBack` has a drop and an expiry, and fails if the pool is trusted. The other tests in `engineapi/requeue_log_test.go` have restarts, the upgrade, damage, a failing disk and the file's size.
The case above passes on real processes. So did a storm of 7,765 transactions on three signers without the flag, amid kills, pauses, cuts and 13 calls of `unwind`.

## Cost

A transaction that is sent to the port of a signer's own geth no longer reaches a block. No guide sent any there, but one test in `e2e/evm` did, and now sends it through a node.
Each batch of transactions takes one more write at each signer. A damaged file gives up its waiting transactions, which a member then gets from the others. A file that is cut short or put back can revive what was dropped in the last 3 hours, at a lone signer.

A program that uses `engineapi.Requeue` itself still takes what reaches its pool by other ways, as the example's own port needs. Its client must have the flag.
