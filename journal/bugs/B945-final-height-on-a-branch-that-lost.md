# B945. A signer that has been overtaken, and is told the final height, cannot be opened again

**Fixed,** in two steps. The first, which the rest of this page describes, kept more undo, and left a signer with `NoJournal` stuck if it had signed on before its node knew of the other branch.
The second goes to the cause: `Dir` is derived data. If the state cannot be unwound to the node's chain, `Open` empties it, and replays the blocks or fetches the node's state (`TestASignerWithNoJournalThatSignedOnUnawaresCanBeOpened`).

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

On real processes, `overtaken-signer` in [the outside check](../../lab/outside/README.md) passed (one run). So did `signer-state`, alone and with a standby: 91 opens amid kills, power cuts and 44 unwinds.

## Cost

With a journal, `Dir` keeps the undo of the blocks that the node has yet to report as finalized, which the journal keeps too. If no certificate reaches the node, both grow, as the node's own undo does.
Each new final block costs one look-up in the state. Neither cost was measured.

## Review

The tester who found it ran `overtaken-signer` again on real processes, at `24b64638`, and it passed. So did `signer-state`, alone and with a standby (one run each, 58 opens and 30 unwinds).
The test that was marked is as strict as before. The fix was read only in part, no new case was tried, and its tests were not run with the fix taken out.

A second tester, who did not write the fix, read it and tried the case that it leaves. In the new `overtaken-unawares`, on real processes, a signer with `NoJournal` and `AllowIsolated` is cut off, is told the final height of a standby's branch, and signs one block.
Its next `Seal` fails with `ErrNodeBehind`, and the `Open` that this advises fails on every try (two runs of two). With a journal it opens (one run).

The words of P68 hold, since the rival was allowed. But `ErrNodeBehind` promises that `Open` carries on after a takeover, and the warning at `Finalize` was widened by this very fix: it used to be about blocks that the node loses or never gets. So the bug counts as partly open.
`sequencer.TestBugASignerWithNoJournalThatSignedOnUnawaresCannotBeOpened` is expected to fail, and its twin with a journal passes. A fix could keep the shortcut for heights above the head only when the caller asks for an import.

The four tests above fail with the fix taken out, and so does that twin. `signer-state` passed (19 opens, 13 unwinds).
