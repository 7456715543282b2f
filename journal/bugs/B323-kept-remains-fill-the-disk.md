# B323. Chunks from peers could fill the disk beside a damaged state that was kept

## How it showed

Found by a reviewer of the fix of B58.

By reading, in a review of [B58](B58-repairs-of-the-state.md), and then in a test with a simulated disk. A node without a checkpoint keeps `state/damaged/` while peers supply what it has lost. It went on importing beside it with 1 KiB free.

## Cause

The check for room before an import was made only while the remains were open. Those that are kept are closed.

## Fix

The check is made for those too, and they are deleted when the room runs short.

## Tests

`TestChunksTakeTheRoomOfADamagedStateThatWasKept` is the first case. It failed before the fix, and passes. No real disk was filled.

## Cost

After a salvage, each import asks how much of the disk is free. Not measured.

## Review

Someone who did not write the fix read it, and saw its test fail without it. Rolling forward still had no check for room: see [B341](B341-roll-forward-beside-kept-remains.md).
