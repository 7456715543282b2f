# B305. After a restart in a salvage, a peer could put the base below the checkpoint

## How it showed

Found by a reviewer of the fix of B58.

In a review of [B58](B58-repairs-of-the-state.md), a pruned node with a damaged state at block 40 was given a checkpoint at block 70. It copied the sound parts, and was restarted. A peer then supplied the rest as of block 40, and that became the base. No value was wrong.

## Cause

Only a snapshot's first chunk from a peer must be near the certificate, and at or above the checkpoint. A snapshot that was resumed without remains was taken to have had one, though all its chunks may have been salvaged.

## Fix

On a node that has had a state, a resumed snapshot counts as having had one only if some chunk is of the checkpoint or above.
Asking that of every node was tried first, and stalled a new one whose checkpoint had been raised to a wrong one.

## Tests

`TestARestartAfterASalvageDoesNotLetAPeerPutTheBaseBelowTheCheckpoint` is the first case. It failed before the fix, and passes.

## Cost

If the checkpoint is raised in the middle of any snapshot on such a node, its next chunk waits until the checkpoint has been linked. Not measured.

## Review

Someone who did not write the fix read it and aimed tests at it. No way to a lower base was found, but the fix had caused [B322](B322-fetched-snapshot-under-a-raised-checkpoint.md).
