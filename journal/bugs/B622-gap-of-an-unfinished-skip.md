# B622. The gap of a skip that was taken back passed for a loss

## How it showed

Found by a tester of the fix of B571, which caused it, on real processes.

A node was killed while it rolled a skip forward, and was started twice without its checkpoint. The second start reported damage on a sound disk. No answer was wrong.

## Cause

The first start took the base back to block 0 and kept the gap, which then lay on the way to the former head.

## Fix

That start also drops the gaps above its state. Those blocks are fetched as any new ones are.

By reading, a second kill before the next commit could still leave a part of the gap below the state. That has not been shown.

## Tests

`TestASkipThatIsTakenBackLeavesNoGapToPassForALoss`. The tester's case passes on real processes.

## Cost

None known.

## Review

A tester who did not write the fix ran the first case again on real processes, once, and it held.
