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

## Review

Nothing broke. The test fails without the fix, and no existing test changed.

On real processes, `strace` failed the sync of the journal's directory in 251 calls of `Seal` or `Extend`, some while the node was down. After each, one to three signers were killed at a random moment of `Open`, and another opened. One of the four runs had a pruned node.

- Of 491 kills, 154 came with a power cut of the state and journal. 380 came before the node had the blocks, 73 after that and before `Replayed` had heard, 32 later in `Open`, and 6 after it.
- Every last `Open` succeeded at its first try, and every root that was signed was right.
- In 237 cases the failed blocks became the head, and `Replayed` had heard of each. In the other 14 they followed an `Unwind` and were on a lighter branch, so `Open` carried on from the heaviest confirmed block.
- Without the fix, `Replayed` missed a block at the fifth failure.

Not tried: a full disk while the blocks are taken back, and `AllowRivals`.
