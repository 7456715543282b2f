# B986. A checkpoint at a block that was certified long before leaves the blocks below it unbacked

**Open.** The blocks stay on disk, and are served once their certificate comes again, or the skipped headers do.

## How it showed

Found by reading, in the work on [B961](B961-certificate-after-a-replaced-checkpoint.md), and shown only in a test. A node had applied block 20 with its certificate, and then got one for block 80, which it could not link.
It was started with block 20 as its checkpoint, and then with block 70, and skipped. It refused block 1 with `-32004`, though a certificate had made all up to 20 final (P17).

## Cause

A certificate is deleted once its block is applied and a higher one has come. Only the end of the run then shows it. If that end is made the checkpoint, `unbackedFrom` takes the whole run to rest on the checkpoint alone.

## Fix

None has been tried. A start could set `Backed` to the end of the run, if that is the new checkpoint and is not in `Unbacked`.
But a checkpoint that an older version replaced has left no record, so its run would pass for certified. `Backed` also decides whether a halt is for good.

## Tests

`TestBugACheckpointAtACertifiedBlockLeavesItsRunUnbacked` is expected to fail.

## Cost

None.
