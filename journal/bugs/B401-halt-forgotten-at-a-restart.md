# B401. A halted node was live again after a restart

## How it showed

Found by a tester of the core, on real processes. An archive skipped to a checkpoint on another branch than its own final blocks, and halted when it had linked the gap. After a restart it was `live`, and gave about 950 answers in 20 s. A node that had halted on an invalid final block which was not yet linked to its chain said `syncing` after a restart.

## Cause

A halt was not saved. Each start had to find it again from the evidence, and these two left none that a start looked at.

## Fix

Every halt is saved with its reason (`Progress.Halt`) before it is reported, and a start takes it up. Only a start with another checkpoint, rule or sequencer keys drops it, since the halt may rest on the old ones. Such a start judges the evidence again, so that is now saved in these cases too:

- the first run is extended down to an earlier one that it contradicts, and every start compares the two. A halted node does not forget its earlier runs;
- a final header that breaks a rule is marked invalid, and every start looks for such marks in the runs that are yet to be linked.

The saved halt is in the progress, and not in the tail file. If all of `blocks/` is lost, only a conflict with a certificate for a height that was already final outlives that, as before.

## Tests

These fail without the fix: `stages.TestAHaltOnAContradictionInAGapOutlastsARestart`, `stages.TestAHaltOnAnInvalidBlockThatIsNotLinkedOutlastsARestart` and `stages.TestAHaltOutlastsARestartThatWouldNotFindItAgain`. On real processes both cases failed before the fix, and stayed halted after it.

## Cost

One more field in the progress. A start reads the marks of the final runs that are not linked yet. A plain restart no longer ends any halt.

## Review

A tester who did not write the fix halted real nodes in six ways: by a rival certificate at a lower, the same or a higher height, and by a final block with a wrong root, a wrong body or no weight. Each stayed halted after a kill, a clean stop, three other checkpoints, the loss of `state/`, a log cut short, `db unwind` and `db check`. Of 45 nodes with a wrong checkpoint, 36 halted, and all 45 reached the tip once it was corrected or left out.

Two ways to end a halt remain, and both are older than the fix:

- A node that had finalized block 10 halted on a certificate for block 25 of another branch. After a clean stop and the deletion of `blocks/` it followed that branch and answered, in 4 runs of 4. After a kill it followed it too, but waited for a fresh block (1 run). The tail file had only the higher certificate. After such a loss, a node that had halted on an invalid block also says `syncing` until it has that block again.
- A node with no blocks halted on two certificates for height 12, and was live once it was given a checkpoint at 70, in 4 runs of 4. The two are never compared with each other.
