# B101. A stolen key still proved any value to clients after it had been retired

## How it showed

Found by a reviewer of the fix of B13.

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

## Review

Someone who did not write the fix read each path of `Verifier`, and saw the test fail without the fix. No way was found to pass off a retired key's value. No real processes were run.

A rotation that is listed far ahead does stop an honest client, as the cost says: with that file every read by tag or height fails until block N. That includes an operator's `tessel get` with the node's own file.
The client cannot tell a rotation to come from one that a liar hides, so this was left. It is a refusal, and never a wrong answer.

The guide and the error said to keep the former file until block N is final. By reading, that would fail every read of `latest` from block N until then, since that file lacks the new key. Both are corrected.
No one file serves on both sides of a rotation.
