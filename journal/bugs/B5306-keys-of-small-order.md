# B5306. Anybody could sign for a key of small order, such as 32 zeros

**Fixed.** A placeholder in a genesis file or a record was a key that everybody held.

## How it showed

A model, as a tester, saw that 32 zeros pass as a rules key, and inferred the rest. A test then forged a record for each of the 14 encodings, in at most 200 tries.

## Cause

`crypto/ed25519` does not refuse such keys.

## Fix

No signature of a header, a certificate or a record counts under one, at a node or in either verifier. `tessel genesis`, `tessel rules new` and `vet.Record` refuse a new one. A file that lists one still opens, with a warning, since the founding keys of a chain cannot change.

## Tests

`chain.TestNobodyCanSignForAKeyOfSmallOrderThoughAGenesisThatListsOneOpens`, and cases of `TestARecordIsMadeAndSignedWithNoNode` and `node.TestANodeRefusesTheMistakesThatTheSignersDo`. The browser's verifier has a test of its own.

## Cost

One comparison with seven values for each signature.
