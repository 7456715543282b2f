# B897. `tessel db export` failed on a sound node that had skipped ahead

## How it showed

Found by a tester of the operator's tools, on real processes. With no range given it failed at the first block of the gap, with "no longer retained".

## Cause

It began at the oldest block that is kept, which may be below the gap.

## Fix

It begins above the blocks that were skipped, and prints the range as before. A gap that may be damage is still an error.

## Tests

`TestAnExportBeginsAboveTheBlocksThatWereSkipped` fails without the fix.

## Cost

None.
