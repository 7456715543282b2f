# B1980. A node without a checkpoint that loses its blocks and its state's history waits for finality, if a reorg has replaced its head

**Partly open.** A node without a checkpoint that loses its blocks and its state's history waits for finality, if a reorg has replaced its head.

Kind: data. Promise: P18.

It refuses queries meanwhile.

## How it showed

Report `t-fixs/01`. Found by a tester (a model) of the fixes to a state's repair.

## Cause

Since [B1851](B1851-state-emptied-for-missing-headers.md) it waits for its head's header, which no peer has. Its status named the height of an earlier wait.

## Fix

The status names the right height.

## Failed attempt

End the wait once the saved headers pass that height on another branch. The test of the bug then passed, but only because the node emptied its state and replayed.
A longer branch does not show that the node's own has lost: its peer may be on the wrong side of the reorg. When the certificate then came for its own branch, and no peer had old blocks, the node stayed at height 0.
Without the change that certificate repairs it, with no chunk from any peer. So it was not kept. Both cases ran on the stages' rig.

A safe fix would replay beside the old state, which [needs a change of format](../emptying-a-state.md#where-a-state-still-goes-before-another-is-checked).

## Tests

`TestAStateWhoseLostHeadWasReplacedNamesTheCertificateThatEndsItsWait` failed without the fix. `TestBugAStateWhoseLostHeadWasReplacedWaitsForFinalityBesideAnArchive` is expected to fail.
`TestAStateWhoseHeadersAreMissingOutlastsALongerBranchThatLoses` failed with the attempt.

## Cost

None.
