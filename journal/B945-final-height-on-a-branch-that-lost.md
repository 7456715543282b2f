# B945. A signer that has been overtaken, and is told the final height, cannot be opened again

## How it showed

Found by a tester of the clients, on real processes.

A signer with a `Dir` signed block 6 while its node was down, so nobody saw it. A standby signed another block 6 and nine more, and block 10 was made final. The first signer was told `Finalize(10)`.
Its next `Seal` failed with `ErrNodeBehind`, whose advice is to close it and open it again. Every `Open` then failed with "5 is outside 6 to 6" (2 of 2 runs). Without the call of `Finalize` it opened (one run).

## Cause

`finalizeState` gave up the undo of every block up to the caller's height or the head, though the head may not be on the final chain. `Finalize` takes only a height, so the caller cannot say which block it means.

The same followed whenever finality took another branch than the signer's: for a standby that is kept open through a reorg, and after an `Unwind` whose branch loses.

## Fix

**A state that `Open` will find gives up undo only as far as a block of its own chain that the node has reported as finalized,** and no further than the caller's height.
`noteFinalized` compares the hash of that block with the state's own at its height. `Unwind` takes the mark back with the head, and still refuses to go below a height that the caller has called final.

With `NoJournal` the caller's height still counts alone, since development networks import their history that way ([B514](B514-state-ahead-of-the-journal.md)). But it now takes effect only when the node is next found fit to be built on.
So an overtaken signer whose node knows of the standby can be opened there too. One whose node does not yet know must still have its `Dir` removed, as the comment of `Finalize` says.

So must a `Dir` that was spoilt before this fix. The error of `Open` now says so.

## Tests

These in `sequencer` fail without the fix:

- `TestAnOvertakenSignerThatWasToldTheFinalHeightCanBeOpened`, which was the marked test.
- `TestASignerWhoseConfirmedBlocksHaveLostCanBeOpened`, with and without a journal.
- `TestASignerCanBeOpenedAfterUnwindingBelowWhatItsNodeHadFinalized`
- `TestOpenSaysWhatToDoWithAStateWhoseFinalBlocksAreLost`

`TestUndoIsGivenUpAsFinalityAdvances` holds the bound on undo.

On real processes, `overtaken-signer` in [the outside check](../lab/outside/README.md) passed (one run). So did `signer-state`, alone and with a standby: 91 opens amid kills, power cuts and 44 unwinds.

## Cost

With a journal, `Dir` keeps the undo of the blocks that the node has yet to report as finalized, which the journal keeps too. If no certificate reaches the node, both grow, as the node's own undo does.
Each new final block costs one look-up in the state. Neither cost was measured.

## Review

The tester who found it ran `overtaken-signer` again on real processes, at `24b64638`, and it passed. So did `signer-state`, alone and with a standby (one run each, 58 opens and 30 unwinds).
The test that was marked is as strict as before. The fix was read only in part, no new case was tried, and its tests were not run with the fix taken out.
