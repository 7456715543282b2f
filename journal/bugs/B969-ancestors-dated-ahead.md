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

## Review

By a tester who did not write the fix. It mends the case that showed, and no way round it was found beyond B980. **It causes a needless refusal, [B981](B981-unlinked-header-and-skew.md).**
The Cost above is too small: a right clock is no protection if the sequencer's is ahead, the reason names only the node's own, and the refusal outlasts the wrong clock on a stopped chain.

**Run on real processes**, once each:

- The case above stayed `syncing`.
- So did a node with two gaps, which were filled from below, each block with its certificate, across a second restart. One new block then made it live. Without the fix it went live at the first old one.
- With both clocks right, a header that nobody links cost a restarted node 10 s, whether a peer had announced it or its block was submitted. So it did with the sequencer's clock 0.5 s ahead or 3 s behind.

The node's own clock was not moved.

**Work.** Until the node is live, each decision looks up one parent for each orphan. With right clocks their number never grows, and each saved fragment gives at most one (read). With a skew it can grow by one for each block: see B981.

**Tests.** The three that are named above fail without the fix. Apart from the marks of B968 and B969, it changed no existing test.

Another tester read the check of the mode that this review added to `pushNew`, and ran the six tests that use it. It only adds a condition, and each test still requires an answer after the new block.
