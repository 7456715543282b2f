# B401. A halted node was live again after a restart

## How it showed

Found by a tester of the core, on real processes. An archive skipped to a checkpoint on another branch than its own final blocks, and halted when it had linked the gap. After a restart it was `live`, and gave about 950 answers in 20 s. A node that had halted on an invalid final block which was not yet linked to its chain said `syncing` after a restart.

## Cause

A halt was not saved. Each start had to find it again from the evidence, and these two left none that a start looked at.

## Fix

Every halt is saved with its reason (`Progress.Halt`) before it is reported, and a start takes it up. Only a start with another checkpoint, rule or sequencer keys drops it, since the halt may rest on the old ones. Such a start judges the evidence again, so that is now saved in these cases too:

- the first run is extended down to an earlier one that it contradicts, and every start compares the two. A halted node does not forget its earlier runs;
- a final header that breaks a rule is marked invalid, and every start looks for such marks in the runs that are yet to be linked.

The saved halt is in the progress, and not in the tail file. If all of `blocks/` is lost, only a conflict of certificates outlives that, as before.

## Tests

These fail without the fix: `stages.TestAHaltOnAContradictionInAGapOutlastsARestart`, `stages.TestAHaltOnAnInvalidBlockThatIsNotLinkedOutlastsARestart` and `stages.TestAHaltOutlastsARestartThatWouldNotFindItAgain`. On real processes both cases failed before the fix, and stayed halted after it.

## Cost

One more field in the progress. A start reads the marks of the final runs that are not linked yet. A plain restart no longer ends any halt.
