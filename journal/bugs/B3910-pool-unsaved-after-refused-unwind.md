# B3910. A signer could lose waiting transactions when finality removed blocks that a refused unwind had saved

**Fixed.** The pool is saved whenever blocks with transactions are removed.

## How it showed

A model suspected it by reading, and another showed it, before any release. An unwind was refused after it had saved a block. A sender then had 100 more transactions accepted, and finality removed that block.
Only 64 of the 100 ever reached a block.

## Cause

`Requeue.Save` took blocks that it had already as a sign that an unwind had just saved the pool too. geth then saw a gap before the sender's waiting transactions, and keeps only 64 behind one.

## Fix

`Save` adds the pool to the latest branch. It takes no new number, since only some members may have anything in their pools.

## Test

`TestWhatWaitedInThePoolOutlivesFinalitysRemovalOfBlocksThatARefusedUnwindHadSaved`, in `examples/ethereum`.
