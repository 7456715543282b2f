# B951. `tessel db import` succeeds and fills no gap, if the node has a certificate above its head

The blocks stayed missing until a peer sent them.

## How it showed

Found by a tester, on real processes. An archive at block 100 had saved a certificate for block 190, as a node does that is stopped while it catches up. Some of its old blocks were damaged.
After `db check --repair`, an import of its own export exited with 0, and the next check listed the same blocks (P19). Without that certificate the import filled the gap. Each way was run twice.

## Cause

The repairer waited until the head was within three blocks of the highest certificate, in a tool too. The import judged its success by the head alone.

## Fix

`Stages.RepairFrom`, which only the import calls, lifts that wait. A running node waits as before.
An import also fails if, at its end, the node still lists a gap at a height that the file has, whatever the reason. Lost headers are linked from the top down, so a file that ends among them is such a case.

## Tests

`offline.TestAnImportFillsTheGapsOfANodeThatIsBehind` and `TestAnImportFailsIfItLeavesAGapThatItsFileCovers`. The case on real processes was run again, once, and the check after the import found no damage.

## Cost

Some imports that exited with 0 now fail. What was good in them is still kept.

## Review

By a tester who did not write the fix. Both tests fail without it. The first replaces the marked test, and is stricter, as it no longer accepts an error. The original case passed on real processes, once.

337 imports were run on real directories: of an archive, a pruned node, one that began at a snapshot and one that had skipped, each with and without a far certificate. Most had a log damaged, cut or deleted.
The file had one of ten ranges, and about half came after an import that was sent `SIGKILL` or `SIGTERM`. None took 20 s, and the new error came only where the file ended among lost headers.

An import that exits with 0 still left damage within its file's range in two ways:

- No `check --repair` had been run, so the node did not know of the damage. An import does not read back what is saved.
- On a pruned node, even after a repair: [B957](B957-damage-behind-a-lost-header.md). A running node leaves that too.

Files of a rival branch, and blocks that are invalid, were not tried.
