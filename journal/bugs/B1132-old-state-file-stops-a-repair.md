# B1132. A `--snapshot` that was left in the settings kept a damaged node from starting

## How it showed

Report `record/11`. Found by a tester (a model), on real processes. After `db check --repair` the node exited with 78, since the file was below its newer checkpoint (P18, P19).

## Cause

An unfinished repair, or a lost state, was taken for a first load, in which a bad file is fatal.

## Fix

A node that has ever had a state warns and goes on without a file that it cannot use. That includes one that turns out to be damaged halfway.

## Tests

`TestAStateFileThatHasBecomeUselessDoesNotStopARepair`. It was seen to fail without the fix.

## Cost

None.
