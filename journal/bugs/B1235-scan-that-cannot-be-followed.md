# B1235. A scan within `--state-history` did not resume `changes`

## How it showed

Report `record/05`. Found by a tester (a model). With `--state-history 200 --history 64`, a scan 100 blocks below finality succeeded, and its subscription got -32004. That broke P96.

## Cause

Blocks were pruned without regard to the states that could still be scanned.

## Fix

Pruning stops at `Writer.LowestScannable`. A first try lowered `LowestHeld` itself, which would also have kept replay from using large batches. Blocks that an earlier version has pruned are not fetched again.

## Tests

`TestAScanOfTheOldestStateResumesChangesWhateverTheHistory`. It was seen to fail without the fix.

## Cost

Up to 1 MB of disk for each block of the state's history that lies beyond `--history`.
