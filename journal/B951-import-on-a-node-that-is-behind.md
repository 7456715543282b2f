# B951. `tessel db import` succeeds and fills no gap, if the node has a certificate above its head

**Open.** The blocks stay missing until a peer sends them.

## How it showed

Found by a tester, on real processes. An archive at block 100 had saved a certificate for block 190, as a node does that is stopped while it catches up. Some of its old blocks were damaged.
After `db check --repair`, an import of its own export exited with 0, and the next check listed the same blocks (P19). Without that certificate the import filled the gap. Each way was run twice.

## Cause

The repairer waits until the head is within three blocks of the highest certificate, in a tool too. The import judges its success by the head alone.

## Fix

None has been tried. The tool could lift that wait, or fail if it leaves a gap that its file covers.

## Tests

`offline.TestBugAnImportSucceedsAndFillsNoGapIfTheNodeIsBehind` is expected to fail.

## Cost

None.
