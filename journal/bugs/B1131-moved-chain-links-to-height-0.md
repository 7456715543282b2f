# B1131. On a moved chain, a lost `blocks/` and a right checkpoint halted a node for good, or cost its state

## How it showed

Reports `tools/07` and `t-record/01`. Found by two testers (models), on real processes. With the checkpoint above its state, a node of a chain that had moved at height 1 halted for a conflict at height 0. At any other height it waited for a header that does not exist, and then fetched the whole state (P18, P38).

## Cause

The new store's first run of final headers was the placeholder of height 0, which no block follows. The tools made the same run.

## Fix

That run is now the first block's, whose header the start saves. A start also repairs a store that `3a3940b7` has left so, and lifts its false halt.

## Tests

`TestAMovedChainsArchiveThatLosesItsBlocksKeepsItsStateAndGetsThemAllBack` and `TestAHaltOfAnEarlierReleaseAtAMovedChainsHeight0IsLifted`. Both were seen to fail without the fix.

## Cost

None.
