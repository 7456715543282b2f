# B3662. A node showed a retired certificate beside the new record

**Fixed.** Until its next commit it shows the record's own certificate.

## How it showed

An independent tester, a model, found it before any release. For the length of one commit after a change of the finality key, a simulated node's status had the new record and the old key's certificate. A verifier that reads `finalized` then reports the honest node's answer as unverified.

## Cause

The record is shown once it is saved, and the certificate was taken from the last commit, which came before that.

## Tests

`TestANodeShowsNoCertificateThatItsRecordHasRetired` fails without the fix.
