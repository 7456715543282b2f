# B114. The `blocks/` of a checkpointed directory moves the base of a state that was replayed

## How it showed

Found by the outside check.

In a storm of the outside check (`d759740e:results/promises.md`) at `6e7253e`, seed 7005, `blocks/` alone was put back from a directory that had a checkpoint.
A node without one took over that checkpoint and its base, and logged that its state had been fetched under it. That state was replayed from block 0. No answer was wrong.

## Cause

`keptCheckpoint`, which came with [B07](B07-unchecked-checkpoint.md), believed the base that `blocks/` records, and did not compare it with the state's own.

## Fix

If no checkpoint is given and the state's own base is block 0, that is the base (`disownBase` in `recovery/progress.go`). The node forgets the store's checkpoint and base, and the roots that the store
says were checked. It keeps the headers and blocks, and links them down to block 0.

The same rule covers the `blocks/` of a directory that had skipped ahead or was still fetching its state, and an older copy of the node's own state from before a skip. By reading, it also covers a crash in the last step of a skip.

A node that has no state cannot tell another directory's `blocks/` from its own, and keeps their checkpoint. The audit's excuse `CopiedCheckpoint` is now given only then:
if a file of the state was harmed too, or no clean stop has written one out.

## Tests

`TestTheBlocksOfACheckpointedDirectoryDoNotMoveTheBaseOfAStateThatWasReplayed` passes. So does the storm of that seed, though a seed does not fix a storm's timing. `TestTheBaseIsNeverThatOfAnotherDirectorysBlocks` starts all 49 pairs of the blocks and states of seven directories.
Both fail without the fix. `TestACopiedCheckpointExcusesABaseOnlyIfTheNodeMayHaveLostItsOwnState` holds the audit.

## Cost

Such a node refuses queries until a peer has sent it the headers down to block 0. If its state is older than any peer's blocks, it needs `--checkpoint` again.

## Review

Someone who did not write the fix read it, and cut the power at every fsync of a skip, then started without the checkpoint (`TestASkipThatIsCutShortAnywhereEndsWellWithoutItsCheckpoint`).
No disk was taken for damaged, and each node reached the tip and reported the base that its state has. The audit's excuse is strictly narrower than it was.
