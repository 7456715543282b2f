# B1161. `db export` and `db import` destroyed a node's state history

## How it showed

Reports `tools/02` and `record/13`, by two testers (models). After a kill and an export, most heights below finality were refused. An import did the same with no kill. The tools promise to keep the history that they find.

## Cause

A tool guessed `--state-history` from the distance between the state's oldest block and its checkpoint. That is too small after a crash, and while the history is still growing.

## Fix

The node saves its setting in the progress, and the tools use that, or what they find if that is more. For a directory that an earlier version ran last, they also cover the blocks that a crash has left to replay.

Keeping everything was rejected. A state without history cannot be told from one with a little, and a long import would then take 1.8 MB for each block.

## Tests

`TestAnExportAfterAKillKeepsTheStateHistory` and `TestAnImportKeepsAsMuchStateHistoryAsTheNodeWould`. Seen to fail without the fix.

## Cost

One optional field in the progress, which earlier versions ignore. Until this version's node has run once, an import keeps the history's length, and does not let it grow.
