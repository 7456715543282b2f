# B279. A node never asked its only honest peer for a block that it had once lacked

## How it showed

Found by a reviewer of the fix of B44.

In `scenarios/attacks/besieged-friend.yaml`, on seed 6. A victim stayed at block 82 for the last minute of the run, while its honest peer was connected and idle (simulated).

## Cause

That peer's last status had listed blocks 1 to 82 and 84, since 83 was on its way. A node at the tip sends no further status. New headers kept coming, so the victim did not poll, and it asked only the liars for block 83.

## Fix

While its next block does not come, a node polls the peers at the tip that have listed blocks just above it, and not that one.

## Tests

`TestAPeerAtTheTipIsAskedForABlockThatItOnceLacked`. For the first case see [B44](B44-besieged-friend.md#review).

## Cost

One status each way in 6 s for each such peer. Not measured.

## Review

Someone who did not write the fix read it, and found nothing. No new attack was run.
