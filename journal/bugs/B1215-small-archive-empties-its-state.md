# B1215. A small archive with no peer emptied its state without reading its blocks

## How it showed

Report `t-last/03`. Found by a tester (a model) of the latest fixes, on real processes. It had lost its history, and had a bad bit in an old block. It replayed up to that block, and was stuck (P13).

## Cause

A state that is quick to replay skipped the wait for a final head, and with it the reading of the blocks.

## Fix

It skips the wait only if its final blocks are sound.

## Tests

`TestASmallArchiveWithNoPeerReadsItsBlocksBeforeItGivesUpItsState` was seen to fail without the fix.

## Cost

Up to 1,000 blocks are read twice.
