# B903. The old key cannot replace its last block while the pins lack the rotation

**Open.** No data is lost and no answer is wrong, but the signer stops. It is a regression from the fix of [B900](B900-pins-that-missed-a-rotation.md), which is kept because confirmed blocks were replaced without it.

## How it showed

Found by the review of B900, on real processes.

The signer's node listed a new key from block N, and its pins did not. The old key signed block N − 1, called `Unwind`, and could not sign another, though the pins would have taken it (2 of 2 runs; before that fix it could). The error names block N.

## Cause

`RefusesNext` in `core/tip.go` takes the next block to be the one after the node's heaviest header. `Unwind` does not move that, and a roll call is not told which height is to be signed.

## Fix

None has been tried. The signer would have to give the height in `tessel_freshStatus`, which changes the API. The node cannot guess the lower one, or the pins would count for block N too, which is B900.

Pins that have the same genesis file always count, so the way out is to restart them with it. Block N needs that anyway.

## Tests

`sequencer.TestBugTheOldKeyCannotReplaceItsLastBlock` has two real nodes, and replaces block 2. That fails with a rotation at block 3, and passes with one at block 4.
