# B575. A newer state below a tip that was left does not show that a directory is older

**Open.** It takes a rename, a loss and no honest peer with the later blocks.

## How it showed

Found by a tester of the fix of [B491](B491-unwind-left-no-floor.md), on real processes. A node went from block 60 to block 30 of a heavier branch, and on a copy to 50. The older directory was renamed back, with the newer state and no manifest. With `--allow-stale-start` and only a peer that was behind, it answered at 30.

## Cause

Since [B367](B367-state-on-a-branch-that-lost.md), a state that is no higher than a proven record has been is put down to a branch that has lost. The rename keeps the proof. This is within [what is left of B08](B08-answers-from-the-past.md#what-is-left).

## Fix

None has been tried. The record would have to name the blocks that were left, and excuse only a state that is on one of them. Undoing B367 would keep a node with a true proof refusing on a stopped chain.

## Tests

`TestBugANewerStateBelowATipThatWasLeftIsNoWitness` is expected to fail.

## Cost

None yet.
