# B4031. After an outage of the network, `doctor` blames the disk

**Fixed.** It subtracted medians of different blocks.

## How it showed

Found by an independent tester, a model. A node was cut off for 30 s, and was then at the tip again. `lagging` said that the slow step was saving, and advised a local SSD.

## Cause

Only relayed blocks have times for their header and their download, and those were quick. The median for saving was that of the fetched ones.

## Fix

Each block's own steps are added up. Blocks from a time without peers are no evidence.

## Tests

`TestBlocksThatWereFetchedAfterAnOutageAreNotBlamedOnTheDisk` in `internal/ops/monitor`.
