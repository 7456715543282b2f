# B443. `tessel doctor` missed damage that a start had found, and an invalid block after a restart

## How it showed

Found by a tester of the operator's tools, on real processes.

A node that had lost a file of its state logged that at its start and built it again, but `doctor` found nothing. A node that waited below an invalid block no longer said so after a restart.

## Cause

Both findings rested on counts of what the stages had met in this run.

## Fix

Damage that the store or the state has found by itself is counted too. So are the marks of invalid blocks that a start reads with the headers above finality.

## Tests

`TestDamageThatAStartFindsIsCounted`, `TestAStartCountsTheInvalidBlocksAboveFinality`, and a new case of `TestEachAilmentGetsItsOwnFindingAndNoOther`. The tester's script failed before the fix, and passes.

## Cost

All that a start finds counts as one piece, so the number is a lower bound. In a stall of finality so long that a start does not read all the headers, a mark among the rest is not counted.

## Review

A tester who did not write the fix deleted or corrupted each file of the blocks and of the state in turn, on real processes. `doctor` named most, but missed three kinds, each in 2 runs of 2:

- damage that the state's scrub has found and logged, while no block comes;
- a lost or corrupt `blocks.tail`, which the log names;
- the loss of all of `state/`, of which the log gives no warning either.
