# B3041. The Ethereum example emptied its pool whenever its engine went back

**Fixed.** The pool stays, and the transactions of a block that was never committed return to it.

## How it showed

A developer (a model) read it while moving [the keeping of transactions](../removed-transactions.md) to the signers. Followers had hidden it, by sending everything again.

## Cause

`rewind` cleared the pool, so that no removed transaction would come back. It runs after every failed commit too, and so dropped transactions whose senders had a hash.

## Fix

It clears nothing, and adds the transactions of the uncommitted blocks. A pool also drops a transaction whose money a reorg takes back for a moment, so an unwind saves the pool with the blocks.

## Tests

`TestTheTransactionsOfABlockThatWasNeverCommittedReturnToThePool` fails with the old line. `TestASecondReorgAmidTheFirstOnesBacklogKeepsTheOrderAndWhatWaitedInThePool` fails if the pool is not saved.

## Cost

An unwind reads the whole pool, and takes no transaction meanwhile.
