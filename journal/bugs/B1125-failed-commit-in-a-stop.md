# B1125. A write that failed while the node was stopping went unreported

## How it showed

Found by a model that reviewed the design, by reading. Nothing confirmed was lost, but the node could exit with 0 after a failed fsync (P11).

## Cause

A stopped loop drops the results of its jobs, and `Saver.Drain` took a batch that had been tried for one that was written.

## Fix

The batch keeps its error, and `Drain` returns it.

## Tests

`TestACommitThatFailsDuringAStopIsReported`. It was seen to fail without the fix.

## Cost

None.
