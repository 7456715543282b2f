# B1611. A leader with nothing to build committed an `Unwind` below its node's finalized block

## How it showed

A developer (a model) ran the rest of the lone signer's tests against a member. A second after its node had finalized the head, a leader's `Unwind` to an earlier block succeeded, though no node can follow such a branch. It also kept the undo of final blocks.

## Cause

A leader took note of its node's finality only before it signed a block.

## Fix

It does so each time that it looks at its node, which is once a second while its caller calls `Lead`.
The same tests showed that a member did not report a node that is starting as `ErrNodeBehind`. Now it does.

## Tests

Every test on the lone signer's rig now runs in a group too. There `TestASequencerOpensAfterItsJournalFailedBelowAHeightThatWasCalledFinal`, `TestUndoIsGivenUpAsFinalityAdvances` and `TestOpenTakesANodeThatIsStartingForOneThatIsBehind` were seen to fail without the fix.

## Cost

None.
