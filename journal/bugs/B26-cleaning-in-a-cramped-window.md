# B26. A spilled window that was planned to fit filled the disk at every start

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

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

A second reviewer read the later rule, below, for upkeep in the background, and found no race and no loop: what it reads is atomic or under a lock, and each checkpoint ends the condition that called for it. No new test was aimed at it.

## Following the tip could still fill the disk

The first case later failed once on a loaded machine, before its window: `saving the state: no space left on device`, while it followed the tip with 100 MB free.

A cleaned segment of the log is deleted by the next checkpoint, and that was due after 32 MB of writing, however little was free. Those 32 MB, the block that overshoots them, a segment of 46 MB, undo and the new checkpoint
together came to about 100 MB. The workers append in an order that depends on timing, so the ends of segments and the checkpoints line up differently in each run.
The failure itself was not seen again, but in three traced runs free space fell to 5, 6 and 6 MB.

Now a checkpoint is also due as soon as it would free a segment, if less is free than four times the writing between two checkpoints. The first case is unchanged. It passed in eight traced runs, with GOMAXPROCS at 2 and 32 on a loaded machine, and free space never fell below 55 MB.
`TestCleanedSegmentsDoNotWaitForACheckpointWhileTheDiskFills` depends on no timing, and fills its disk at block 13 without the rule.

On such a disk this costs about one more checkpoint for each segment, which has not been timed. With ample disk it costs only the question of how much is free. A node still needs room for one segment, a 64th of its log, and for a second checkpoint.
