# B111. A sound node gave up its state after 30 s without a block

## How it showed

Found by a reviewer of the fix of B51.

After [B51](B51-stuck-past-the-checkpoint.md), a node with a checkpoint that was over 64 blocks behind fetched the whole state again if its own disk stalled for 30 s, though it had the block.
So did one on a link that needs 30 s for a block, or whose honest peers were crowded out for that long. It could happen again after each snapshot.

## Cause

The wait took no account of the node's own disk, of what a skip costs, or of earlier skips.

## Fix

- A commit that takes over 15 s begins the wait again.
- Past its checkpoint, a node waits for as long as its state would take to fetch at 100 Mbit/s, and twice as long at each further skip. Neither takes the wait beyond 64 minutes.
- A commit that a waiting submission had hurried counted as slow from its first moment, which paused downloads. It now has its true age.

## Tests

The first three tests in `internal/stages/skip_test.go` fail without the fix, and so does `saver.TestACommitThatWasHurriedByAWaitingCallerIsNotSlowAtOnce`. The large state is simulated.
The outside check's `no-holder`, `skips` and `returning` still pass.

## Cost

A node that is past its checkpoint, and whose next block really is gone, waits for up to 64 minutes before it fetches a large state. With a checkpoint above its head it still waits for 30 s.

## Review

Someone who did not write the fix read it, and found no fault. A node below its checkpoint still skips after 30 s, even with a simulated state of 300 GB: `TestBelowItsCheckpointEvenALargeStateWaitsOnlyThirtySeconds`.
