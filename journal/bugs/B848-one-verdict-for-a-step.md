# B848. Of two invalid blocks in one step of a repair, only the higher kept its verdict

## How it showed

Found by a tester of the fix of B846, on real processes, against P38. An embedder's rule refused blocks 40 and 60 of a gap, under a checkpoint at 70. Block 40 was then damaged. With a rule that refused only that one, and a checkpoint at 30, the node was live.

## Cause

An inspection reported only the highest invalid block that it had read. So did a snapshot, of the headers below its checkpoint.

## Fix

Both report every one, and the progress keeps as many as [B846](B846-lower-verdict-lost.md) says.

## Tests

`stages.TestEveryInvalidBlockOfOneStepOfARepairKeepsItsVerdict` fails without the fix, and the tester's case passed on real processes, once. The snapshot's part was found by reading. `TestEveryInvalidHeaderThatASnapshotPassesKeepsItsVerdict` fails if a snapshot reports only the highest.

## Cost

A line in the log for each invalid block.

## Review

A tester who did not write the fix reran the case on real processes, once. Both verdicts were logged, and the node halted on block 40. The test fails without the fix. The snapshot's part was only read.

A tester who did not write the snapshot's test ran it. It passes, and fails if `judgeHeaders` keeps only the highest block: the lower verdict is then not saved. It has two invalid headers, so it does not reach the limit of `MaxInvalidBelow`. That case was not run on real processes.
