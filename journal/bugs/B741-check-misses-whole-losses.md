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

## Review

A tester who did not write the fix ran 111 random lives of a real node, with tools, kills, copies and damage. No check called a sound directory damaged.
A lost `state/` is found only by the first program that opens the directory for writing. After a failed export or import, or an unwind, the check says "Nothing is damaged" of a pruned node with no state, and the node does not report the loss. The tools should note it, or refuse.

See [B853](B853-tools-and-a-missing-state.md) for the fix. The tester ran the cases again with it, and they passed.
