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

## Review

A tester who did not write the fix tried it on real processes, on a node that had skipped blocks 71 to 130. With no range it wrote 131 to 191, and with `--to 50` it wrote 1 to 50. The test fails without the fix.
A range that reaches into the gap fails, as it should, but calls the skipped block "missing or damaged on disk".
