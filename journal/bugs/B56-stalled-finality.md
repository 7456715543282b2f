# B56. After a long stall of finality, a missed reorg was never followed

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

With 262,144 blocks above finality, a node kept only headers that extended one that it had. If it missed the first header of a reorg, it dropped the later ones, and never asked for that one.

## Cause

The head's own chain counted towards the bound on stray headers, and the tip was expected only just above the certificate.

## Fix

The head's chain no longer counts, as it has [its own bound](B20-headers-in-memory.md). While finality stalls, the tip is expected near the head.

## Tests

The first case, `TestANodeFollowsAReorgAfterALongStallOfFinality`, passes.

## Cost

None of its own.

## Review

Someone who did not write the fix read it, and found no fault. No new test was aimed at it. A longer stall stopped the head: [B110](B110-head-stops-without-finality.md).
