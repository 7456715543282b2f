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

## Review

A tester who did not write the fix ran real processes, at `500838f7` and before the fix. After one reorg to a shorter branch, by weight or by a certificate, a kill and the loss of `FORMAT` or of a log, no node took its former head for unknown. No wrong answer was found by reading.

The cost needs far fewer than 64 blocks. A name is not saved once the tip is as high. So a node whose state was on block 30, and which went to 33 of a second branch, was killed, went to 12 of a third, was killed and lost the first branch's log, refused on a stopped chain in 4 runs of 4.
Before the fix it answered, and it does without the first kill. Nor are the names in `blocks.tail`, so one such reorg, a kill and the loss of `blocks/` end in that refusal too, as they did before the fix.
After a reorg to a longer branch, a kill and the loss of the old branch's headers, the node waits for the header of its state's block, which nobody has, also before the fix. `audit --bad-signer --damage --nodes 3 --seed 34507 --for 110s` fails so.
Flushing the state when it leaves the branch of its checkpoint should cure all three. They are [B851](B851-state-left-on-a-lost-branch.md), which was fixed in another way.
