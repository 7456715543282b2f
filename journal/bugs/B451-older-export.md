# B451. `tessel db import` refused an export of the former format

## How it showed

Found by a tester of the operator's tools, on real processes.

An export by `f1f1ff0` was "not a file written by `tessel db export`". Yet [an archive upgrades](../../docs/upgrading.md#versions) by exporting with the old binary, and `blocks/` has changed its format since.

## Cause

The fix of B20 raised the file's format from 2 to 3, and only that was read.

## Fix

Format 2 is read too: it is format 3 with no certificate above the last block. Any other format is named in the error.

## Tests

`TestAnExportOfTheFormerFormatCanBeImported`. A real export by `f1f1ff0` was imported, checked and served.

## Cost

None.

## Review

A tester who did not write the fix imported real exports by `f1f1ff0`, whole, in two parts, and in the wrong order. Every key and its proof matched an independent model. Formats 0, 1, 4 and 255 were refused by name.
