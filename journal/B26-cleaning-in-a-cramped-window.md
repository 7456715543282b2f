# B26. A spilled window that was planned to fit filled the disk at every start

## How it showed

A node with 2 GB of state and 100 MB free could follow the tip. After a pause it planned a window of 12 MB, ran out of disk in it, and did so again at every start.

## Cause

A large window also does all the cleaning that is due, as it reads most of the log anyway. What it moves lies beside the old records until the window ends, and the plan did not count that.
The cleaner itself could also run far ahead of the checkpoint that frees its space.

## Fix

Any window, spilled or not, cleans at most half of what is free beyond its own needs. It does the rest afterwards, in steps, before the next window begins.
The cleaner makes a checkpoint whenever one is due, before it goes on.

## Tests

The first case, `state.TestBugAWindowThatIsPlannedToFitTheDiskDoesFit`, now passes at its first start.
`TestCleaningThatAWindowHasNoRoomForIsDoneBeforeTheNext` fails if the rest is left to the background.

## Cost

None with ample disk. On a nearly full one the postponed cleaning uses one core, and holds up the next window. That has not been timed.

## Review

Someone who did not write the fix tried to break it. Nothing was found by reading. The first case passed again. Taking out the bound, the postponed cleaning or the cleaner's checkpoint each fails a test.
