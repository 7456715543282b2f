# B5001. A lone signer's restart took back an `Unwind` that had succeeded

**Fixed.** No restart takes one back. This is `again/03` and K7.

## How it showed

A model, as a tester, unwound a lone signer by eleven blocks, overruled its next block as invalid, and restarted it. It went on from the branch that it had left, in 3 runs of 3. A restart just after a plain `Unwind` did so too, by design.

## Cause

`Open` undid any move that no valid block had followed, in case the caller had ended before it went back itself.

## Fix

That step is deleted, and so is the block that `tessel-signer` signed at once to make an unwind last. An `Unwind` that is in the journal now succeeds even if the state fails to follow it, as in a group.

## Test

`sequencer.TestNoRestartTakesBackAnUnwind`, `TestALoneSignersUnwindHoldsThoughItsStateFailsToFollow`, and the random test of [B5000](B5000-signers-left-their-blocks.md).

## Cost

A program that keeps its own state without an `Engine` must compare that with `Head` after `Open`, and go back if it is ahead.
