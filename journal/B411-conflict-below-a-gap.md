# B411. A certificate that contradicted the blocks below a gap was ignored

## How it showed

Found by a tester of the core, by reading, and then shown in simulation. A node that had skipped ahead stayed `live` when it was shown a certificate for a rival of a block that it had finalized before the skip.

## Cause

Certificates were compared only with the runs from the first on, and not with the earlier ones that a skip leaves.

## Fix

They are compared with those too, also at a start. One for a height in the gap itself still cannot be compared, as the node has no header there.

## Tests

`stages.TestACertificateThatContradictsTheBlocksBelowAGapHalts` fails without the fix.

## Cost

An old certificate can cause a read of one header there, under the same bound as elsewhere.
