# B571. Damage that a repair or a live node had found was no loss to the next start

## How it showed

Found by a tester of the fix of [B491](B491-unwind-left-no-floor.md), on real processes. A node answered at block 60. A byte of block 57 was spoilt, and `tessel db check --repair` found that, or the node did and was stopped. Then a reorg of one block became final, or the key of block 60 was retired. With `--allow-stale-start` the node answered at 56.

## Cause

Whoever finds a damaged record drops it, so the next start found nothing. Only the tip then held the node, and the guards for a tip that is ruled out apply only after a loss. By reading, a damaged copy could pass for an old disk in the same way.

## Fix

A check that may write saves the loss when it ends, also if it is interrupted. And a start no longer depends on who found the damage: it counts as a loss any saved gap above the base that it may have to replay, and any block that is missing between finality and the tip.

## Tests

`TestDamageStaysALossOnceItsRecordHasBeenDropped` has a repair, a saved gap and a bare read. The tester's cases hold: the reorg and the retired key after both ways of finding the damage, and a spoilt header.

## Cost

A node that starts with such a gap reports damage and hears its peers for 4 to 16 s. If its tip's key has been retired too, it waits for a new block. A start reads up to 4,096 more heights of the index. Below those and below finality, it sees a dropped record only if its gap or the loss was saved.

## Review

A tester who did not write the fix ran real processes at `79d6df9c`. The first tester's cases held. About 1,000 starts on sound disks, with kills, reorgs, invalid blocks, snapshots, pruning, changed checkpoints and tools, showed no false loss in a node that had not skipped.

After a skip, a sound disk did look damaged in two ways, which it had not before the fix. No answer was wrong.

- `tessel db check --repair` took the skipped blocks for a loss. The node then reported damage and refused for 16 s, and a copy of it waited for a new block.
- A node was killed between saving the base of a skip and completing its state, and was started twice without its checkpoint. The second start took the skip's gap for a loss.

Those are [B621](B621-repair-takes-a-skip-for-a-loss.md) and [B622](B622-gap-of-an-unfinished-skip.md), which are fixed.
