# B514. After `Finalize` of a height to come, a sequencer could not be opened again

## How it showed

Found by a tester of the fix of [B421](B421-sequencer-on-a-pruned-node.md), on real processes.

An import called `Finalize(100000)`, and the journal's disk filled after block 103. Every later `Open` failed with "103 is outside 203 to 203".
After 6 of 20 kills amid such an import, `Open` also failed until the node had applied the blocks.

## Cause

- The state kept no undo for blocks that were not yet in the journal, and was saved with them.
- `Open` unwound the state to the node's head even if it was further along the journal's blocks, which it was about to apply again.

## Fix

- The state gives up a block's undo only once the journal has that block.
- `Open` unwinds only to the last block that the state shares with the chain that it will carry on from, the journal's part included.

With `NoJournal`, which is for chains that can be thrown away, `Finalize` of a height to come still keeps no undo, since development networks make their history that way.
If the node never gets a block that the state has, `Dir` must be removed. The method's comment now says so. So must a `Dir` that was spoilt before this fix.

## Tests

`TestASequencerOpensAfterItsJournalFailedBelowAHeightThatWasCalledFinal` and `TestOpenDoesNotUnwindFinalBlocksThatTheNodeHasYetToApply`. The tester's cases pass on real processes: the full disk, and one kill after the state was saved ahead of the journal.

## Cost

An import with a journal writes undo for every block. That was not measured. The fix brought in [B541](B541-unheard-journalled-block.md).

## Review

A tester who did not write the fix tried it on real processes, at `bae3bbd0`. The journal, the state and a node with `--history 5` were each on an ext4 image that lost what was not synced.
There were 91 power cuts, failed disks and kills amid an import of 10,024 blocks with `Finalize` above the head, and 84 amid reorgs. No `Open` failed on sound disks, none went back on a signed block, and no rival was signed.

The tester found [B541](B541-unheard-journalled-block.md), in 3 runs of 3. That case passed twice after its fix.
