# B5405. An import turned `--state-history` on for good

**Fixed.** A tool runs with the setting that the directory remembers.

## How it showed

Two models, as testers, found it on real processes (`tools/02` and `promises/01`). A node that had been killed, or stopped amid a scan, kept hundreds of blocks of state history after `tessel db import`, though it had never been given any.

## Cause

The tool ran with the setting or with the history that the state happened to have, whichever was more. Its stages then recorded that figure as the operator's.

## Fix

The tool uses the setting alone, as the node's next start would. Only a directory of `3a3940b7` or earlier, which has none, is still judged by its state.

## Test

`offline.TestAnImportRecordsNoStateHistoryThatTheNodeWasNotGiven` failed without it. The script of `tools/02` passes.

## Cost

None. A directory that has been given a history in this way keeps it until a start with `--state-history 0`.
