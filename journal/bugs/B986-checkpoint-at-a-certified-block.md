# B986. A checkpoint at a block that was certified long before leaves the blocks below it unbacked

## How it showed

Found by reading, in the work on [B961](B961-certificate-after-a-replaced-checkpoint.md), and shown only in a test. A node had applied block 20 with its certificate, and then got one for block 80, which it could not link.
It was started with block 20 as its checkpoint, and then with block 70, and skipped. It refused block 1 with `-32004`, though a certificate had made all up to 20 final (P17).

## Cause

A certificate is deleted once its block is applied and a higher one has come. Only the end of the run then shows it. If that end is made the checkpoint, `unbackedFrom` takes the whole run to rest on the checkpoint alone.

## Fix

Each run saves the height up to which a certificate makes it final (`Run.Certified`), in place of `Backed` and `Unbacked`. See [derived-finality.md](../derived-finality.md).
A directory in which release `d759740e` has already lost that fact stays as it is.

## Tests

`TestABlockStaysCertifiedWhenItIsMadeTheCheckpoint` is the marked test, renamed and without its mark.

## Cost

None.
