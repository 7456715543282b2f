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

## Review

A tester who did not write the fix ran the case on real processes, once each: with the certificates in either order, with that for 12 alone, and with their headers linked. The node halted. The test fails without the fix.

**It did not halt if its first checkpoint was block 12**, in 4 runs of 4, against P38. With that at 5, or with no certificate for 20, it did.
By reading, a checkpoint's first run is not empty, so `keepIfBare` passes it over. The certificate is then held only as `Backed`, which another checkpoint clears.
That is fixed in [B870](B870-certificates-lost-between-checkpoints.md).
