# B741. `db check` passed a directory without its state, or with a damaged tail

## How it showed

Found by a tester of the operator's tools, on real processes, against P19.

A backup without `state/`, or with a deleted, flipped or older `blocks.tail`, got "Nothing is damaged". The node then reported a loss.

## Cause

The check took a missing state for a new one, and the block store only warned of its tail, without counting that as damage.

## Fix

Both count. A state is missing if its directory was gone and the blocks show that something had been applied.

## Tests

`offline.TestCheckFindsALostStateDirectoryAndADamagedTail`. The tester's cases pass on real processes.

## Cost

A node logs a bad tail as an error, where it was a warning.
