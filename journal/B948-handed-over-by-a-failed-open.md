# B948. A block that a failed `Open` had handed over was never passed to `Replayed`

## How it showed

Found by a tester, by reading, and then shown in a test.

`Seal` failed in the journal, which had the block all the same. The next `Open` handed it over, lost the node's answer, and failed. The one after that succeeded with the block as its head, and `Config.Replayed` never heard of it, so the caller lacked its writes.

## Cause

The saved state had the block. The fix of [B541](B541-unheard-journalled-block.md) tells of such a block only in the `Open` that hands it over, and nothing on disk said that this was still owed.

## Fix

Before `Open` hands over the blocks that were signed last, it takes them out of the state and saves that. Whichever `Open` applies them again tells of them first.
Blocks that the state can no longer undo are left: they have been final, so their `Seal` did not fail.

## Tests

`TestOpenTellsOfABlockThatAFailedOpenHandedOver` in `sequencer` fails without the fix.

## Cost

An `Open` that hands over blocks saves the state once more, and applies again those of one `Seal` or `Extend`. That was not measured.
