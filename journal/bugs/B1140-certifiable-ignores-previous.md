# B1140. `tessel_checkCertifiable` ignored `previous` for a block that was certified already

## How it showed

Report `record/10`. Found by a tester (a model), on real processes.

## Cause

The check returned as soon as it had found the certificate.

## Fix

It returns early only if both blocks are certified, and otherwise looks for both on the head's chain.

## Tests

`TestACertifiedBlockIsNotApprovedAfterAPreviousOneOfAnotherBranch`. It was seen to fail without the fix.

## Cost

None.
