# B945. A signer that has been overtaken, and is told the final height, cannot be opened again

**Open.** No data is lost and no answer is wrong, but that signer cannot carry on until its `Dir` is removed.

## How it showed

Found by a tester of the clients, on real processes.

A signer with a `Dir` signed block 6 while its node was down, so nobody saw it. A standby signed another block 6 and nine more, and block 10 was made final. The first signer was told `Finalize(10)`.
Its next `Seal` failed with `ErrNodeBehind`, whose advice is to close it and open it again. Every `Open` then failed with "5 is outside 6 to 6" (2 of 2 runs). Without the call of `Finalize` it opened (one run).

## Cause

`finalizeState` gives up the undo of every block up to the caller's height or the head, though the head may not be on the final chain. `Finalize` takes only a height, so the caller cannot say which block it means.

By reading, the same follows whenever finality takes another branch than the signer's: for a standby that is kept open through a reorg, and after an `Unwind` whose branch loses.

## Fix

None has been tried. With a journal, the state could give up undo only as far as a block of its own chain that the node has reported as finalized.

Removing `Dir` helps, if the node has kept every block.

## Tests

`sequencer.TestBugAnOvertakenSignerThatWasToldTheFinalHeightCannotBeOpened`, and `overtaken-signer` in [the outside check](../lab/outside/README.md).
