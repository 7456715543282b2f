# B1165. One bad bit made a repair fail, and the whole state was thrown away

## How it showed

Report `store/02`, by a tester (a model) of the storage. The repair called two sound files corrupt. P13 says that a repair discards nothing sound.

## Cause

The salvage flushed its logs, and then appended the pages of a page that had split. The search for a lost value read those while they were still in a buffer.

## Fix

It flushes after the last append. The other places that store pages were read, and flush already.

## Tests

`TestALostValueIsFoundAgainThoughItsPageSplitsInTheRepair`. Seen to fail without the fix.

## Cost

None.
