# B322. A snapshot that lacked only blocks was fetched again if the checkpoint was raised

## How it showed

Found by a reviewer of the fix of B305.

In a review of [B305](B305-base-below-the-checkpoint-after-a-salvage.md), a node that had lost its state had every chunk of a snapshot, from block 30 to block 180, and room for 12 headers. It was restarted with a checkpoint at block 190. It stalled, gave the snapshot up, and fetched it again. No answer was wrong.

## Cause

The fix of B305 has such a snapshot wait for a peer's chunk before the root of the tree may move up. None was missing, so none came.

## Fix

The root also moves up once every chunk is imported. The base is then below the raised checkpoint, as it already was if the headers fitted in memory.

## Tests

`TestAFetchedSnapshotIsRolledForwardUnderARaisedCheckpoint` is the first case. It failed before the fix, and passes.

## Cost

None known.

## Review

Someone who did not write the fix read it, and saw its test fail without it. They tried nothing else.
