# B5317. One clock that was a day wrong made every node stale by `maxFinalAge`

**Fixed.** The whole fleet failed `/readyz` once a misdated block was final, and until one finality lag after the clock was right.

## How it showed

A model, as a tester, found it on real processes, with the signer's clock 25 hours behind, and with a node's as far ahead.

## Cause

A proof excused the date of the head, and nothing excused that of the final block.

## Fix

A final block is no older than its final ancestors' dates, nor than a nonce that it or an ancestor covers. The node keeps up to 64 proved blocks until they are final. The thief of a retired key can sign dates and proofs, but no block of his becomes final, so the bound stands.

## Tests

`stages.TestAWrongClockAtTheSignerDoesNotMakeFinalityOld`, which failed before. `TestACertificateWhoseHeaderIsWithheldMakesFinalityNoNewer` now certifies an old block that covers no nonce.

## Cost

A node that starts while the final blocks are misdated is stale until the block of its first proof is final. Until then it cannot tell its chain from a thief's.
