# B3244. A node stopped, where it should have waited, if a new state outgrew the room that it had found

**Fixed.** A replacement pauses while the disk still has room for blocks, and goes on when there is more.

## How it showed

A tester (a model) cut a real node's state to 3.8 MB, of about 25, and left 6 MB free. The node began a replay, warned that the disk would fill, and stopped within two seconds. After `tessel db reset`, and with more room, it reached the tip.

## Cause

The size of [a replacement](../replacing-a-state.md#room) is taken from the old files, and is checked only by a search. Those files may be lost, the state may have grown, and a replay needs more room than the state that it leaves.

## Fix

Before each batch of a replay and each chunk of a download, a replacement looks at the disk. If less is free than a 128th of it, within 2 MiB and 1 GiB, it does nothing, and the node searches as at a start.
That search waits for twice as much. A single batch that takes more than the reserve, or another program that fills the disk, still stops the node cleanly.

## Tests

`TestANodeWaitsIfAReplacementOutgrowsTheRoomThatItHasFound`, which was the bug's own test, and `TestAReplacementPausesWhileTheDiskStillHasRoomForBlocksAndThenGoesOn`.
`TestAReplayNeverTakesTheRoomOfASalvage` had a replay go on with 1 KB free. It now sees the pause first, and then all that it saw before.
