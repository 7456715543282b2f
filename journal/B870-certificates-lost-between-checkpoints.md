# B870. Conflicting certificates did not halt a node whose checkpoint changed between them

## How it showed

Found by a tester of [B847](B847-halt-lost-with-its-runs.md) and [B849](B849-certificate-dropped-with-its-run.md), on real processes, against P38. In both cases the node was live in the end:

- It had a checkpoint at 12, and certificates for 12 and 20. Under a checkpoint at 70 it got one for a rival of 12.
- A certificate for 12 halted it, as its checkpoint was a rival. One for that rival followed, and it was started with no checkpoint.

A test of every order of a few certificates, checkpoints and headers then found more:

- A certificate was lost if its block was made the checkpoint later, or if it had once conflicted with a checkpoint.
- A higher certificate that came during such a halt did not bind the node afterwards.
- **A wrong checkpoint halted a node for good**, with no conflict of certificates, if it contradicted the highest one and the node was started with it twice.

## Cause

A certificate that had agreed with a run, or begun one, was held only as that run, which another checkpoint may drop. And the first conflict stopped all comparing, though it might rest on the checkpoint alone.
In the last case the saved conflict was compared with the highest certificate, which was itself. That agreement counted as backing for the checkpoint.

## Fix

**Every certificate but the highest stays on disk until the node has applied the final block at its height** (`finality/uncompared.go`), and each start compares them again. No checkpoint takes an applied block back. This replaces B849's special case.

**A node goes on taking certificates for as long as another checkpoint could end its halt.** If one then makes the contradicted block final too, the halt is saved as `CertifiedTwice`. A conflict that no longer is one may become the highest certificate.

## Tests

`stages.TestEveryOrderOfThreeCertificatesAndCheckpointsHaltsAsItMust` plays every order of three of 11 events: five certificates on two chains, five starts, and a peer with headers. Each story ends with a high checkpoint, a rival's certificate, and no checkpoint.
After each event the node must have halted if the contract says so, and must not have if nothing conflicts. Without the fix 33 stories go wrong. The same with four events is marked as long, and found [B871](B871-mark-of-a-former-checkpoint.md).
The tester's two cases pass on real processes, three times each.

The model's node gets no payloads, and is stopped cleanly. A certificate that has just been overtaken is written a moment after the new one, so a stop between the two, and then another checkpoint, can still lose it.
Nor does a node compare a certificate with one whose block it had applied, once it has skipped ahead and given up those headers.

## Cost

A node that is behind finality rewrites a file of up to 160 KiB in `blocks.certificates/` for each certificate, and reads the headers that it names, until it has caught up. So does one that has halted on its checkpoint.
One at the tip does so only if it started with such a file, and for at most 1,024 heights.
