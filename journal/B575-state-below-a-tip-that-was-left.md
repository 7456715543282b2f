# B575. A newer state below a tip that was left does not show that a directory is older

## How it showed

Found by a tester of the fix of [B491](B491-unwind-left-no-floor.md), on real processes. A node went from block 60 to block 30 of a heavier branch, and on a copy to 50. The older directory was renamed back, with the newer state and no manifest. With `--allow-stale-start` and only a peer that was behind, it answered at 30.

## Cause

Since [B367](B367-state-on-a-branch-that-lost.md), a state that is no higher than a proven record has been is put down to a branch that has lost. The rename keeps the proof. This is within [what is left of B08](B08-answers-from-the-past.md#what-is-left).

## Fix

The progress names the blocks above the tip that earlier tips have left (`Left`). Each had lost to the tip, or was ruled out, when that record was written. After a loss, a state above the tip whose header is gone is excused only if it is on one of those.
Any other shows that the former head is unknown, as it did before B367. So a name that is missing can cause a refusal, and never an answer.

Where no loss is found, the height still decides ([B331](B331-checkpoint-replaced-amid-a-reorg.md)), as a missing name must not make a sound disk look damaged. An older directory that is renamed back whole, but for such a state, is then taken for an old disk.

## Tests

`TestBugANewerStateBelowATipThatWasLeftIsNoWitness` failed before, and so did the real case, which now passes. B367's test and `TestAStateOnABranchThatWasLeftTwoReorgsAgoDoesNotLoseAProvenTip` hold the other side.

## Cost

At most 64 blocks are named, the last to be left. That adds up to 6 KB to each commit after a reorg to a shorter branch, until the tip is as high again. The format is the same.
A damaged node whose state is on a left block that is not named, and whose header is gone too, waits for a new block.
