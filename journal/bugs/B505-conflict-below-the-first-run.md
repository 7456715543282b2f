# B505. Conflicting certificates below the first run were forgotten

## How it showed

Found by a tester of the fixes of B401 and B411, on real processes, against P38. A node with no blocks that had halted on two certificates for height 12 went live under a checkpoint at 70, and one that had that checkpoint from the start never halted. An archive also stayed live after it had been sent a certificate for a rival of a block in its gap, and had filled the gap.

## Cause

Certificates were compared with the runs of final headers, and never with each other. One for a height that no run holds is dropped unless it is the highest.

## Fix

A certificate is compared with the highest one if they have the same height, as it comes and at a start.

One for a height in a gap was fixed later, with its siblings: one that came while two others were being looked up, and one for which there was no room among the runs, or whose run gave way to a higher one.
**A certificate that cannot be compared now is kept until it can** (`finality/uncompared.go`). Any peer can send old ones that are true, so no bounded list would do.
They go to `blocks.certificates/`, in a file for each 1,024 heights. A second one for a height is a conflict, so there is at most one. Each is compared, and deleted, once a saved run holds its height.

A node that never gets the header at some height, and is sent only the rival's certificate for it, has nothing that contradicts that.

## Tests

`stages.TestTwoCertificatesForOneHeightBelowTheStartHalt` fails without the first fix. `TestACertificateForARivalOfABlockInAGapHaltsOnceTheGapIsFilled` has lost its mark.
It fails without the second, as do `TestNoFloodOfTrueCertificatesOrRestartHidesARivalInAGap`, `TestTwoOldCertificatesForOneHeightBelowTheFirstHeaderHalt` and all three cases of `TestACertificateForARivalHaltsThoughItCameInACrowd`.

One test was changed. `TestACertificateThatFindsNoRoomAmongTheRunsIsRefusedUntilItCanBeCompared` needed the node to forget a rival that it had not confirmed. It now checks the refusal and the later confirmation with a true certificate, and that a rival halts the node without being submitted again.

## Cost

160 bytes of disk for each such certificate: at worst 1.4 GB, if each of 9 million blocks below the checkpoint has one and peers replay them all. Each new one rewrites a file of up to 160 KiB, one file at a time.
A damaged file loses its certificates, which is logged.

## Review

A tester who did not write the fix reran both cases of two certificates for one height on real processes, once each, and the node halted and gave no answer. The first test fails with either comparison taken out. That was before certificates were kept.

A second tester tried the kept certificates on real processes. A rival below the first header halted the node once a lower checkpoint had it link down: also after a kill, a restore from a copy, and the loss of `FORMAT` or `blocks/`, and among about 790 true ones that eight peers replayed through five kills.
A true one did not halt it. The changed test is as strict as the old one, by reading. These went wrong:

- **Damage to `blocks.certificates/` can end a halt**, against P38 and P72. A node had halted on two certificates for a height below its first header. With one bit of that file flipped, a start with another checkpoint was live, in 3 runs of 3.
- `tessel db check` did not see that damage, against P19. Neither `--repair` nor the node removed the file.
- A node that had just linked down to a lower checkpoint answered before it compared a kept rival: up to 10 answers, in 3 runs of 3 with fsyncs of 50 ms, and in 2 of 3 without.

Those are [B843](B843-halt-lost-with-a-kept-certificate.md) and [B844](B844-answers-before-a-kept-certificate.md).

A third tester reran those cases, and they pass. A halt on two certificates was still lost if a node with no blocks was given a higher checkpoint: see [B847](B847-halt-lost-with-its-runs.md).
