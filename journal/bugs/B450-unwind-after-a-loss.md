# B450. After a loss, `tessel db unwind` went below finality

## How it showed

Found by a tester of the operator's tools, on real processes.

It was seen once in a random run, whose steps were not kept. This does the same: a node with block 40 final lost its state, and had `blocks/` put back from a copy at block 20.
`db unwind --to 15` removed five final blocks and the certificate, and the node then answered at block 15.

## Cause

The limit came from the first run of final headers and from the state. The certificate, which `blocks.tail` keeps through such a loss, was not asked.

## Fix

That of [B441](B441-unwind-forgets-finality.md). After an unwind above it, the node keeps the certificate, and refuses queries until it has the headers up to that block. That is not enough: see the review.

## Tests

`TestAnUnwindDoesNotGoBelowFinalityThatOnlyTheTailRemembers`. On real processes the case above failed before the fix, and passes.

## Cost

That of B441. If the log, `blocks.tail` and the state have all lost a certificate, nothing on disk shows it, and the command cannot know of it.

## Review

A tester who did not write the fix found it incomplete, on real processes. In the case above, with the head at 60, `db unwind --to 55` passes and lowers the floor to block 20. With `--allow-stale-start` and an honest peer, the node then answered at block 20, in 7 runs of 7. Without the unwind its first answer was at 60.
The fix's test gives the node no headers, and so misses that.

If the state is kept, the same unwind leaves it above the floor. The node then reaches block 60 and waits for a new block, until it is unwound again.
Both are [B491](B491-unwind-left-no-floor.md), which is fixed.
