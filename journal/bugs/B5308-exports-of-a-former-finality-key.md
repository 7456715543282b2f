# B5308. A change of the finality key made every earlier export unusable

**Fixed.** `tessel db import` called the backup's certificate forged, and took no block.

## How it showed

Two models, as testers, found it on real processes (`keys/03` and `tools/01`).

## Cause

The import failed if the file's certificate was not of the key in force, although a file may have none.

## Fix

Under a rules record such a certificate is left out, with a warning. Every header and root is checked as before.

## Tests

`offline.TestAnExportOutlastsTheFinalityKeyOfItsCertificate`, which failed before. The script of `keys/03` passes.

## Cost

The blocks are imported with the means to undo them, which takes more time and disk, until a certificate of the new key is linked to them.
