# B101. A stolen key still proved any value to clients after it had been retired

## How it showed

Its holder signs a header at a height that was the key's own, with any root and the present time. `tessel get` and `client.Verifier` took that for the latest block, though their genesis listed the rotation.
The review of [B13](B13-clients-and-tools.md) found it by reading.

## Cause

The signature is good for that height, and a client cannot see how far the chain has come.

## Fix

Values are taken only from a block of the last key that the genesis lists, unless the caller gave its hash. The same holds for the latest or finalized header or block.

`Verifier.Header` and `Block` still take an earlier key for a block that is asked for by height, or no history could be read. Nothing short of the parent hashes down from a newer block tells the true one from
the thief's, and the verifier has never claimed that a block was not replaced. Its comment says so.

## Tests

`client.TestARetiredKeyProvesNoValueUnlessItsBlockWasAskedForByHash` fails without the fix. It was not run with real processes.

## Cost

A client that is given the new genesis early refuses until the chain has reached the rotation, or for `finalized`, until that is final. Until then it should keep the former file, and the error says so.
