# B450. After a loss, `tessel db unwind` went below finality

## How it showed

Found by a tester of the operator's tools, on real processes.

It was seen once in a random run, whose steps were not kept. This does the same: a node with block 40 final lost its state, and had `blocks/` put back from a copy at block 20.
`db unwind --to 15` removed five final blocks and the certificate, and the node then answered at block 15.

## Cause

The limit came from the first run of final headers and from the state. The certificate, which `blocks.tail` keeps through such a loss, was not asked.

## Fix

That of [B441](B441-unwind-forgets-finality.md). After an unwind above it, the node keeps the certificate, and refuses queries until it has that block again.

## Tests

`TestAnUnwindDoesNotGoBelowFinalityThatOnlyTheTailRemembers`. On real processes the case above failed before the fix, and passes.

## Cost

That of B441. If the log, `blocks.tail` and the state have all lost a certificate, nothing on disk shows it, and the command cannot know of it.
