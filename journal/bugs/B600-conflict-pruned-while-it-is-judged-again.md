# B600. A halt on conflicting certificates ends if pruning drops the evidence while it is judged again

## How it showed

Found by a tester of the fix of B582, on real processes, against P38.

1. An archive at block 20 has finalized block 15. Under a checkpoint at 70 it skips to the state at 80, and is live at 90. No peer has the blocks between.
2. It is given a certificate for a rival of its block 12, and halts.
3. It is started with a checkpoint at 72 and `--history 5`. It is halted.
4. It is started with the checkpoint at 70 again. It is live, and answers queries.

That happened in 3 runs of 3. It also did with a checkpoint at 74 in the last step (2 runs), and with none (1).
It stayed halted if step 3 changed only the checkpoint or only the history, or if step 4 kept the checkpoint at 72. A halt on headers that contradict each other, which is judged without the disk, outlasted the same changes.

## Cause

A start with another checkpoint clears the halt, and compares the saved certificate with the earlier run in a job. `ForgetEarlier` keeps that run only for a node that is halted.
`History.Prune` runs before the job has ended, and so drops it. The job still halts the node, but the next start with another checkpoint has nothing to compare, and `Tracker.Check` drops the claim.

## Fix

Pruning keeps the earlier runs while a certificate is still being checked.

## Tests

`stages.TestAHaltOnAConflictBelowASkipOutlastsPruningAndTwoCheckpoints`. The tester's case passes on real processes.

## Cost

None known.

## Review

A tester who did not write the fix ran the first case again on real processes, once, and it held.

Since [B870](B870-certificates-lost-between-checkpoints.md#a-kill-and-a-skip), pruning never drops the earlier runs.
