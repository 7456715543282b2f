# B402. After a reorg, kills made a sound disk say that it had lost data

## How it showed

Found by a tester of recovery, on real processes. A node was killed while it linked a deep reorg, or after one and again in its next start. It then refused at the tip, in spite of `--allow-stale-start`.

## Cause

That of [B331](B331-checkpoint-replaced-amid-a-reorg.md): the state on disk was still far up the branch that had lost.

## Fix

That of B331. A tail that a crash has left behind the manifest also casts no doubt on a record whose stamp holds.

## Tests

`TestAKillWhileAReorgIsLinkedIsNotTakenForALoss` is the first case. The three real cases pass.

## Cost

That of B331.

## Review

A tester who did not write the fix ran all three cases once on real processes, and they passed. 382 starts of a sound disk, amid random kills and reorgs, reported no loss.

A second tester ran the three cases again after the fix of B472, and they passed. 343 more starts amid reorgs, stops, kills and new checkpoints reported no loss.
