# B621. `db check --repair` on a sound node that had skipped saved a loss

## How it showed

Found by a tester of the fix of B571, which caused it, on real processes.

After the repair the node reported damage and refused for 16 s, and a copy of it waited for a new block.

## Cause

The check lists skipped blocks as missing, and had begun to save a loss for anything that it lists.

## Fix

Blocks that are merely missing up to the base are no loss, as no head needs them. Any damaged file still is.

## Tests

`TestARepairDoesNotTakeSkippedBlocksForALoss`. The tester's case passes on real processes.

## Cost

None known.

## Review

A tester who did not write the fix ran the first case again on real processes, once, and it held.
