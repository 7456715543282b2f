# B2081. The storm's judge forbade base 0 on a disk that an import began

## How it showed

A reviewer of the judge (a model) read it for false alarms. `storm-odd` can empty the disk of a node with a checkpoint, kill it before it has saved anything, and then import a file that begins at block 1.
Real nodes were put through just that, and "P7 base below the checkpoint" broke in 2,566 checks of 2,566.

## Cause

The judge took a checkpoint at every start to mean a fetched state. The import knows of none, and replays from block 0. P81 has such a state keep that base.

## Fix

The base may be block 0 if an import ran before the disk had shown any head. The node is unchanged.

## Tests

That record passes. The job `selftest` has the lawful case, and two that must be caught: an import after a fetched state was seen, and a base between block 0 and the checkpoint.

## Cost

None.
