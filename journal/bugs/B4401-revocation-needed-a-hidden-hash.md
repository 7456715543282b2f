# B4401. A revocation needed a hash that no command gave

**Fixed.** Signers beside a thief's rival name their last block as `HEIGHT:HASH`, also after they have carried on from the thief's.

## How it showed

A tester (a model) followed [the runbook](../../docs/keys.md#revoke-a-stolen-key) with the shipped programs alone. It asks for a certificate for the signers' last true block. Beside a rival no node's chain has that block, the group's status gave only its height, and errors gave eight digits of its hash.
After a restart nothing gave even the height. An operator of `tessel-signer` could only have gone back to the fork, and lost the confirmed blocks above it.

## Cause

Every test had noted that block before the theft.

## Fix

The error beside a heavier header, and the one that asks for an adoption, name the journal's last tip that has no foreign block below it.
To print the block that they would build on was tried first. That may be a thief's, or above one, and the operator would have certified it.

## Tests

`TestSignersNameInFullTheBlockToWhichARevocationGoesBack` and `TestSignersVouchForNoBlockThatTheyHaveUnwound`.
