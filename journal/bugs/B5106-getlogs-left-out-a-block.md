# B5106. `eth_getLogs` now and then left out a final block's logs

**Fixed.** The guides turn geth's index of logs off, and `tessel-engine` does without one that is on.

## How it showed

A model, as a tester, found `reports/04` with no fault: 11 of 56,140 answers lacked all logs of one block.

## Cause

It is a race in geth 1.17.10. While its index takes in a new head, a search can stop one block early, and still count that block as searched.

## Fix

The guides and the devnet give `--history.logs.disable`. `eth_capabilities` shows whether a geth has that flag. If it does not, the proxy reads the range's headers, and asks by hash for the logs of each block that has any, which does not use the index.

Asking twice would not do, since two quick searches can fall into the same race. Refusing every search would have broken each provider that followed the last guide.

## Test

`TestWalletsGetGethsLogsWithoutItsIndex` in `examples/ethereum` compares the answers with geth's, and requires that no range reaches it. The race itself is too rare for a test.
The first search looked up `latest` twice, and so could span two blocks. A model, as a reviewer, found that; `TestASearchFromATagToTheSameTagHasOneBlockThoughTheHeadMoves` holds it.

## Cost

A search takes time in proportion to its range, with the flag or without. Without it, a range has 10,000 blocks and 16 MiB of logs at most, and `eth_getFilterLogs` is refused.
