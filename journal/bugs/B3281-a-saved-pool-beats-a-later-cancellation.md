# B3281. A payment that an unwind had saved from the pool beat its later cancellation

**Fixed.** What was saved from a pool goes back into the pool, which keeps the dearer version.

## How it showed

A tester (a model) read it, and showed it with real engines, before any release. There were three forms.

- A cheap payment waited during an unwind. Its wallet then cancelled it, and got a hash. The leader failed, and the next made the payment.
- After an unwind that was refused, a cancellation of a waiting payment got `nonce too low`, though no block had spent the nonce.
- An unwind failed for want of a majority. A repeat of a transaction that only the leader had then got a hash.

## Cause

The backlog treated a pool's transactions like a block's, as if their place were certain. The old leader knew only in memory that it had left one to the pool. The new one also kept the cancellation out of its own pool, since a saved transaction had the nonce.

## Fix

Only a block's transaction holds a nonce, or counts as accepted for being saved. Once those are back, `Build` returns all saved versions to the pool, and builds blocks of those that the pool holds and that can go in. A new leader offers its pool all that the others have.

Building nothing, and leaving them all to the pool, was tried first. geth does not promote a transaction that arrives just as its pool is reset, so in 2 of about 20 runs one came a block late.

## Tests

`TestACancellationOutlivesItsLeaderThoughAnEarlierReorgHasSavedThePayment`, `TestAWaitingPaymentIsNotCalledSpentAfterAnUnwindThatWasRefused` and `TestAnUnwindThatNoMajorityHasSavedEarnsNoTransactionAHash` all failed without the fix.

## Cost

The pool's transactions no longer share a block with the last removed ones. After an unwind that is refused, their senders wait for one block.
