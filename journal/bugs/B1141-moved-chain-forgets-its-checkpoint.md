# B1141. On a moved chain, a restart amid a snapshot forgot the checkpoint, and the node never answered

## How it showed

Report `t-record/03`. Found by a tester (a model), on real processes. Without the flag, the node wanted every header down to the first block, which its peer did not have (P69).

## Cause

The first block stood in for a missing checkpoint, unless a snapshot had been completed under a later one.

## Fix

A snapshot that is under way counts too.

## Tests

`TestAMovedChainsUnfinishedSnapshotKeepsItsCheckpointWithoutTheFlag`. It was seen to fail without the fix.

## Cost

None.
