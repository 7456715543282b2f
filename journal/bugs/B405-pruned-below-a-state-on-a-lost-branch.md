# B405. A pruned node deleted blocks that its state on disk still needed

## How it showed

Found by a tester of the core, on real processes.

A node with `--history 20` was stopped on a branch that then lost. It came back, was killed amid the download of the winner, and caught up to block 340.
After one more kill its head and finalized block were both 10, and only an archive could have mended that. It broke promise 2.

## Cause

A start undoes, in memory, the final blocks whose payloads are not saved. That unwind was not passed on to pruning, which took the height of the state on disk for a height of the final chain,
and deleted the blocks below it. Each other kind of unwind in recovery was noted by a line of its own.

## Fix

One rule replaces those lines: after every search for the recovery point, however it ends, any fall of the state is noted (`recovery.attempt`). Pruning then keeps the blocks above the fork until a higher state is on disk.

## Tests

`TestPruningKeepsWhatAStateNeedsThatRecoveryUnwoundOnlyInMemory`, in which the head fell from 80 to 5. The tester's case passes on real processes.

## Cost

After such a start, pruning waits for the state's next checkpoint.

## Review

A tester who did not write the fix ran the first case again on real processes, and the node came back at block 340, with 250 final. They read each way in which a search lowers the state, and found none that is not noted. No other case was run.
