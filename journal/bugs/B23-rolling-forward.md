# B23. Rolling a snapshot forward freed no garbage, and a restart began it again

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

The last step of a snapshot took five to nine times the state in disk, against a documented two. If the disk filled, every start failed in the same way.

## Cause

All the blocks that came during the download were applied as one change, with no cleaning and no checkpoint before the last.

## Fix

Each window of blocks is a change of its own, which cleans like any other and is then made durable. It raises the snapshot's lowest height, since every chunk now reflects those blocks.
A restart, or another try after an error, carries on from there. Nothing can be read until the root has been checked at the end.

## Tests

In the first cases, `state.TestBugRollingASnapshotForwardTakesManyTimesTheStateInDisk` peaks at 275 MB for 185 MB of state, and `TestBugRollingASnapshotForwardGivesBackItsGarbage` at 103 MB where replay takes 118.
`TestRollingForwardCarriesOnFromWhereAPowerCutLeftIt` fails without the fix.

## Cost

Rolling forward now cleans, and syncs after each window. Its time has not been compared. The format is unchanged.

## Review

Someone who did not write the fix tried to break it. It held. `state.TestASnapshotThatIsCutOffOrDamagedAtAnyStepStillLeadsToTheRoot` cuts the power at writes throughout an import and its rolling forward, and reopens with any budget. It passed 60 seeds of 40 cuts.
Both first cases passed again. The test of the power cut passed without the sync after each window, so `TestEachWindowOfRollingForwardIsDurableBeforeTheNext` now holds that.
