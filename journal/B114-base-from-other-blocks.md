# B114. The `blocks/` of a checkpointed directory moves the base of a state that was replayed

**Open.** If `blocks/` alone is put back from a directory that had a checkpoint, a node without one takes over that checkpoint and its base, and logs that its state was fetched under it.
Its state was replayed from block 0, so the base should stay there. No answer is wrong. Restore only whole data directories.

## How it showed

A storm of [the outside check](../results/promises.md#every-failed-run) at `6e7253e`, seed 7005.

## Cause

By reading: `keptCheckpoint` in `recovery/progress.go` believes the base that `blocks/` records, and does not compare it with the state's own. The rule that keeps a checkpoint came with [B07](B07-unchecked-checkpoint.md).
The audit's excuse `CopiedCheckpoint` still allows this.

## Fix

None has been tried. A state whose own base is block 0 should make the node forget the store's checkpoint, and link its headers down to block 0. A skip that is under way, which keeps the old state, must not be mistaken for that.

## Tests

`stages.TestBugTheBlocksOfACheckpointedDirectoryMoveTheBaseOfAStateThatWasReplayed` is expected to fail.

## Cost

None.
