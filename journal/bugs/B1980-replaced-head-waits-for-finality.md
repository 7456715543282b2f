# B1980. A node without a checkpoint that loses its blocks and its state's history waits for finality, if a reorg has replaced its head

**Fixed.** A node without a checkpoint that lost its blocks and its state's history waited for finality, if a reorg had replaced its head.

It refused queries meanwhile.

## How it showed

Report `t-fixs/01`. Found by a tester (a model) of the fixes to a state's repair.

## Cause

Since [B1851](B1851-state-emptied-for-missing-headers.md) it waits for its head's header, which no peer has. Its status named the height of an earlier wait.

## Fix

It [replays beside the old state](../replacing-a-state.md), and keeps that until finality decides. If its own head becomes final first, it repairs the old one instead.

## Failed attempt

End the wait once the saved headers pass that height on another branch. The test of the bug then passed, but only because the node emptied its state and replayed.
A longer branch does not show that the node's own has lost: its peer may be on the wrong side of the reorg. When the certificate then came for its own branch, and no peer had old blocks, the node stayed at height 0.
Without the change that certificate repairs it, with no chunk from any peer. So it was not kept. Both cases ran on the stages' rig.

## Tests

`TestAStateWhoseLostHeadWasReplacedIsReplayedBesideAndKeptUntilFinalityDecides` was expected to fail before. `TestAReplayGoesOnAfterARestartAndGivesWayIfTheOldHeadBecomesFinal` holds the way back.
`TestAStateWhoseHeadersAreMissingOutlastsALongerBranchThatLoses` failed with the attempt.

## Cost

Room for two states.
