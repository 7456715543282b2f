# B261. After a reorg of a damaged trunk the node answered far below its former head

## How it showed

Found by a reviewer of the fix of B110.

In a review of [B110](B110-head-stops-without-finality.md). A node at block 80 had lost the header of block 20, and followed a heavier chain that forked at block 40. No peer sent the lost header, and the node then answered at block 19.

## Cause

Such a reorg ends with a recovery, which takes the state back below any block that is lost. A rebuild refuses queries until the head is as good as before, but this one ended as soon as there was a state.

## Fix

It ends by the same rule as any other, unless finality has ruled the old chain out.

## Tests

`TestADeepReorgOnADamagedFoldedChainTakesNoAnswersBack` is the first case, and now passes.

## Cost

The node refuses until it has the lost block again. No format has changed.

## Review

Someone who did not write the fix put damage and power cuts between the single steps of a deep reorg, at random. The rule by which a rebuild ends had holes of its own, which are [B302](B302-answers-taken-back-on-a-trunk.md).
