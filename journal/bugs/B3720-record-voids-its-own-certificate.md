# B3720. A forced record could void the block that its own certificate made final

**Fixed.** The signers refuse it, even with force.

## How it showed

A tester (a model) found it by reading, and showed it on a fake clock. An operator who has lost both keys replaces them in one record, and attaches a certificate for the head, where the last true block was meant.
The signers settled that block, voided it, and published the record, which cannot be taken back.

## Cause

The voided blocks were compared with the settled one before the record's certificate had moved that.

## Fix

A record is refused if it changes the key of any height up to its certificate's.

## Tests

`TestAForcedRecordVoidsNoBlockThatItsOwnCertificateMakesFinal` was seen to fail without the fix.
