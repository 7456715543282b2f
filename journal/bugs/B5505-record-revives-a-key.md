# B5505. A true rules record made the verifiers believe a key that their genesis file had retired

**Fixed.** What a file without a record has retired stays retired under any record.

## How it showed

A model, as a tester, found it on real processes. A chain had rotated once by its genesis file, and then announced the next rotation by a record. A lying server showed that record, no certificate, and a block that the first key had just signed.
`tessel get` and both verifiers proved a forged value.

## Cause

Without a record only the last key counts. With one, only a certificate or the record's own `finalHeight` retired a key, so the file's word was forgotten. The Go verifier also forgot the certificates that it had seen before its first record.

## Fix

Both verifiers keep the file's last rotation and its `finalHeight` as a floor. The Go one notes certificates with no record too.

## Tests

`client.TestNoRecordMakesAKeyGoodAgainThatTheFileHasRetired` was seen to fail without the fix. The browser's test has the same case.

## Cost

A client whose plain file lists a rotation that is yet to come now refuses until then under a record too, as it did without one.
A genesis that is saved from `Verifier.Current` has only the record, so give records a `finalHeight`.
