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

## Review

A tester who did not write the fix showed on real processes that a node which has skipped now halts on a rival of a block inside the run below its gap, or at the end of that run, from a peer or from its signer. It stayed halted after a kill, and with a higher checkpoint.

It stays live in three cases. A peer's certificate for a rival of a block in the gap is dropped, and so is not compared when an archive has filled the gap (4 runs of 4). A node with `--history 5` has forgotten the earlier run (1 run). And two certificates for one height below the starting point are not compared with each other (2 runs of 2).

[B505](B505-conflict-below-the-first-run.md) takes these up.
