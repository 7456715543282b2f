# B3790. A retired key's certificate could halt a node that had lost its rules record

**Fixed.** Such a node compares no kept certificate until it has the record again.

## How it showed

One model [suspected it](../trial-of-the-fixes.md), and another showed it, before any release. A node had a wrong certificate in a file, and a record then replaced its key.
The power failed as finality passed that height, and both copies of the record were lost. The node halted, and stayed so when it was given the record. It gave no wrong answer.

## Cause

Since [B3660](B3660-outnumbered-record-kept-the-better-out.md)'s fix, a certificate counts if the genesis in force verifies it, or has no record. The halt was saved under the new key, so the record did not lift it.

## Fix

The node answers nothing meanwhile, and takes no new certificate. Taking the record makes its stages again, and they compare all that is kept before any answer.

## Test

`node.TestARetiredCertificateDoesNotHaltANodeThatHasLostItsRecord`.
