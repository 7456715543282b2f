# B1346. A member that hung at the end of a transfer kept the leader from forgetting final blocks

## How it showed

A tester (a model) suspected it by reading, and did not hit the moment in two runs on real processes. A developer (a model) showed it on the journal alone.

## Cause

Nothing is forgotten while an export is open, and it stayed open until the receiver answered. Raft allows 20 s for each 256 KB of a transfer, which can be hours.

## Fix

An export lets go once its last entry has been read.

## Tests

`TestAnExportThatHasBeenReadHoldsUpNoForgetting` was seen to fail without the fix.

## Cost

None.
