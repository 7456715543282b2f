# B5308. A change of the finality key made every earlier export unusable

**Fixed.** `tessel db import` called the backup's certificate forged, and took no block.

## How it showed

Two models, as testers, found it on real processes (`keys/03` and `tools/01`).

## Cause

The import failed if the file's certificate was not of the key in force, although a file may have none.

## Fix

Under a rules record such a certificate is left out, with a warning. Every header and root is checked as before.

A model, as a tester, then found two siblings. A node that was behind took no block from such a file, since its headers were [in doubt](../doubting-a-former-key.md) (`v-keys/02`). The import now forgets those if the file has blocks to add; amid a download of the state it refuses, and says why. And one revoked block at a file's end spoilt all of it (`v-keys/03`). The blocks below are now imported, and the error names the rest.

## Tests

`offline.TestAnExportOutlastsTheFinalityKeyOfItsCertificate`, `TestAnImportThatStoppedBeforeAChangeOfTheFinalityKeyCanBeFinished` and `TestAnExportIsImportedUpToTheBlocksThatARevocationHasVoided`, which failed before. The script of `keys/03` passes.

## Cost

The blocks are imported with the means to undo them, which takes more time and disk, until a certificate of the new key is linked to them. Headers in doubt above the file's end are fetched again.
