# B5416. Extra blocks do not give way to a download that has run out of room

**Open.** On a tight disk a skip can pause for room that the node's own extra blocks take. It says so, and goes on once space is freed or the node is restarted.

Kind: behind. Promise: 5: P41.

## How it showed

A model, as a reviewer, found it by reading ([coming back](../coming-back.md), K21). It repeats in the test below.

## Cause

The room for a skip is estimated without the blocks that are signed during the download. Extra blocks give way only before the skip begins, since the retention moves only while the node has a state.
A fix would let it move up to the kept state's last checkpoint, which [B5411](B5411-pruning-amid-a-salvage.md) shows must not be passed. It was not tried.

## Test

`stages.TestExtraBlocksGiveWayToADownloadThatRunsOutOfRoom` is expected to fail.
