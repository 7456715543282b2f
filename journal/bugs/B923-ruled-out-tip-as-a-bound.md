# B923. A restart made a node forget that its former head was no better than a tip that was ruled out

## How it showed

Found by `TestHarmedStatesBorrowTheirFilesWithoutHardLinks`, on seed 881024. A node lost its state just after a reorg, and its recorded tip, block 17, was ruled out during the repair.
After a restart it waited for a new final block, though it had come to block 51 and beyond.

The seed passes at `3a38e88a`. The cause is older, but any new head ended the wait until [B08's wait for finality](B08-answers-from-the-past.md#waiting-for-finality).

## Cause

If the tip is ruled out after a loss, and the head may have been on another branch, the former head is unknown ([B360](B360-tip-ruled-out-on-another-branch.md)). But it was no better than that tip, so a head that beats the tip ends the wait.
That held only within one life. The next commit dropped the tip and saved `TipLost`, after which nothing bounded the former head.

## Fix

Such a tip stays on record, as `Contested`, until a saved chain beats it or the node has answered. `TipLost` is saved only if there is no bound at all (`boundIsLost` in `liveness/floor.go`).
A state that has gone beyond such a tip is now weighed like one beyond any other.

## Tests

`TestATipThatIsRuledOutStillBoundsTheFormerHeadAfterARestart` fails without the fix. It also holds the node to refuse below its former head over three starts. The seed passes.

## Cost

None is known. While the best chain is lighter than that tip, the node still waits for a new final block.

## Review

A tester who did not write the fix read it, and ran 75 random trials, in two runs from the same seeds, on real processes without peers, at `c66bbb69`. A node was killed just after it had saved a heavier rival, lost blocks, and then found the rival invalid or excluded.
Up to seven steps followed: kills, stops, more losses, certificates, and lighter or invalid blocks. No answer was below its former head.

In 67 it came back without a new final block. With the fix taken out, 1 of 16 did. The other eight, of four seeds, had lost a log again, and rejected the submission of final blocks in a gap, as they do without the fix ([B724](B724-held-block-above-a-gap.md)). Given a peer, all four came back.
The test fails with the fix taken out, and passes with it. The seed was not run, and nor were power cuts.
