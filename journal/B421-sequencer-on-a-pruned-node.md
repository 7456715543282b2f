# B421. After one crash a sequencer could never be opened again on its pruned node

## How it showed

Found by a tester of the clients, on real processes.

A signer with `Dir` was killed after 1,000 blocks, beside a node with `--history 100`. Every `Open` then failed with "no longer retained", so the chain stopped.

## Cause

The state in `Dir` is saved only now and then, and `Open` replayed the blocks since from the node alone. The journal forgot them once they were final, and the node pruned them.

## Fix

The journal always has every block from the saved state to the head, and `Open` takes from it those that the node has pruned.
So the state is saved before the journal would forget a block above it, after an `Unwind`, and at the end of `Open`, which may have taken another signer's blocks.

With `NoJournal` the node must still have kept the blocks. So must it for a standby whose state is further behind than the node's history. The error now says so.

## Tests

`TestASequencerCarriesOnAfterACrashThoughItsNodeHasPruned`, with a case for each of the three. The tester's case passes on real processes.

## Cost

`Finalize` waits for a checkpoint of the state each time that finality passes the last one: once in 900 blocks at that lag, but for every block if finality has no lag.
`Unwind` and `Open` wait for one too. None of that was measured.
