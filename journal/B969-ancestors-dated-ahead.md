# B969. Ancestors of a saved block pass for new, if they are dated ahead

## How it showed

Found by a tester who reviewed [B940](B940-saved-head-dated-ahead.md), on real processes, in 2 runs of 2. Six blocks were dated 120 s ahead. A node saved the first and the sixth, and was stopped. The chain went on by 100 blocks, which became final.
The node was started with one peer, which was cut off at the fifth. It went live, passed `/readyz`, and answered at the sixth block, which it had had before, with `stale: false` under `maxAgeMs: 1000`. Promise 3 wants a head that was signed after the start.
With right dates it stayed `syncing`, and so it did if it had saved all six.

## Cause

`liveness.blocksBefore` follows each saved header down only as far as the tree has its parents. Those that come later are older still, but are judged by their dates, and one of them ends the wait.

## Fix

A starting node keeps the saved headers whose parents it lacks, and follows each down as those come (`findAncestors` in `liveness/clock.go`). **An ancestor of a block from before the start is old, whatever time it bears.**

The gap may also fill from below, so that a block is the head before anything links it to the saved header. Such a block is taken for old if it is lower and lighter than that header, and is dated more than a second ahead of the clock when it becomes the head or the finalized block.
With right clocks none is, so a saved header that nobody links holds nothing back.

A block that comes unlinked, and no sooner than its date, cannot be told from a new rival. That is part of [B980](B980-unseen-block-dated-ahead.md).

## Tests

`TestBugAncestorsOfASavedBlockThatAreDatedAheadPassForNew`, `TestABlockInAGapThatCameBeforeItsDateStaysOld` and `TestAKnownAncestorOfASavedBlockIsOldEvenIfItComesAtItsDate` fail without the fix.
`TestASavedHeaderThatNobodyLinksHoldsNoRightlyDatedBlockBack` holds it not to refuse too much. On real processes the node of the case above stayed `syncing` (one run).

## Cost

A node whose clock is more than a second behind, and which has saved a header that nobody links, stays `syncing` until its head is as high or as heavy as that header, or until the first block after the clock is right. Its reason names the clock.
