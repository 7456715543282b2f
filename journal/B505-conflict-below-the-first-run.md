# B505. Conflicting certificates below the first run were forgotten

**Partly open.** A peer's certificate for a rival of a block in a gap, or below the node's first header, is dropped, so the node does not halt on it even once it has filled the gap. Nodes that hold that block's header halt.

## How it showed

Found by a tester of the fixes of B401 and B411, on real processes, against P38. A node with no blocks that had halted on two certificates for height 12 went live under a checkpoint at 70, and one that had that checkpoint from the start never halted. An archive also stayed live after it had been sent a certificate for a rival of a block in its gap, and had filled the gap.

## Cause

Certificates were compared with the runs of final headers, and never with each other. One for a height that no run holds is dropped unless it is the highest.

## Fix

A certificate is compared with the highest one if they have the same height, as it comes and at a start.

One for a height in a gap is still dropped. It would have to be saved until the gap is linked. Any peer can send old certificates that are true, so a bounded list could be filled with those. That has not been tried.

## Tests

`stages.TestTwoCertificatesForOneHeightBelowTheStartHalt` fails without the fix. `TestACertificateForARivalOfABlockInAGapHaltsOnceTheGapIsFilled` is expected to fail.

## Cost

None.

## Review

A tester who did not write the fix reran both cases of two certificates for one height on real processes, once each, and the node halted and gave no answer. The first test fails with either comparison taken out, and the second fails as expected.
