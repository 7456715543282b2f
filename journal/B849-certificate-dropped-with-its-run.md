# B849. A higher checkpoint dropped a certificate that had no header yet

## How it showed

Found by reading, with [B847](B847-halt-lost-with-its-runs.md), and then shown in a test, against P38. A node with no blocks had certificates for blocks 12 and 20, and was given a checkpoint at 70. A certificate for a rival of 12 then did not halt it.

## Cause

The certificate for 12 was held only as a run with no headers, which such a start drops.

## Fix

It is now also kept like any other that cannot be compared ([B505](B505-conflict-below-the-first-run.md)), once it is not the highest.

## Tests

`stages.TestACertificateWhoseRunAHigherCheckpointDropsIsStillCompared` fails without the fix.

## Cost

One more write of a file in `blocks.certificates/` for each certificate that is overtaken before its header comes.
