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

## Review

A tester who did not write the fix tried it on real processes, at `daef7c8c`. The journal, the state and a node with `--history 5` were each on an ext4 image that lost what was not synced.
In 325 power cuts, failed disks and kills, amid 12,627 blocks with reorgs and finality, every `Open` succeeded, none went back on a signed block, and no rival was signed. Such a cut cannot show a directory that was not synced.

Two other cases left a sequencer that could not be opened at that commit:

- Its node was rebuilt from a checkpoint above the saved state. The journal had every block, but `Open` asks the node for their headers.
- `Finalize` was given a height above the head, as for an import, and then the journal's disk filled. `Close` saved a state beyond the journal, with no undo.
  After a kill amid such an import, `Open` also failed now and then until the node had applied the blocks.

Those are fixed as [B512](B512-sequencer-on-a-rebuilt-node.md) and [B514](B514-state-ahead-of-the-journal.md).
