# B903. The old key cannot replace its last block while the pins lack the rotation

No data was lost and no answer was wrong, but the signer stopped. It was a regression from the fix of [B900](B900-pins-that-missed-a-rotation.md).

The roll call has since been deleted, with this fix and its tests. Only [a group](../group-member.md) now fails over, and it does not go by what peers know.

## How it showed

Found by the review of B900, on real processes.

The signer's node listed a new key from block N, and its pins did not. The old key signed block N − 1, called `Unwind`, and could not sign another, though the pins would have taken it (2 of 2 runs; before that fix it could). The error names block N.

## Cause

The node took the next block to be the one after its heaviest header. `Unwind` does not move that, and a roll call was not told which height was to be signed.

## Fix

The sequencer gives that height in `tessel_freshStatus`, as part of [B975](B975-pins-with-an-unknown-rotation.md). It never asks about a block that its key may not sign, so the old key can also be opened again at block N − 1.

## Tests

`sequencer.TestTheOldKeyCanReplaceItsLastBlock` has two real nodes, and replaces block 2. With a rotation at block 3 it failed before.
On real processes with three pins the block was replaced at once, and at the commit before `Seal` failed after 20 s (one run each).

## Cost

`tessel_freshStatus` has a parameter. The signer's own node must have the fix, but the pins need not.

## Review

The height in `tessel_freshStatus` was tried on real processes with [B975](B975-pins-with-an-unknown-rotation.md#review). The case of `Unwind` was only read, and its test run. That test lost its mark and also opens the signer again.
