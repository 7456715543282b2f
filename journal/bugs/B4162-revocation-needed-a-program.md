# B4162. The runbook for a stolen key could not be followed with the shipped programs

**Fixed.** It stops the watcher first, and one forced record changes both keys and certifies the last true block.

## How it showed

A tester (a model) followed it with a real watcher. `Certify` was refused whenever the signers had stopped, and also when they were idle and the thief had forked below their tip. The way on was a Go call that no command makes.
Nor can `tessel-signer` stop building without a restart, which the same step forbade. And signers that had carried on from a thief's fork refused the record for its `finalHeight`.

## Cause

The runbook had only been tried with certificates from a test rig. The check of `finalHeight` ignored the certificate of a new finality key, which nodes take with the record.

## Test

`TestAForcedRecordMayCallFinalWhatItsNewFinalityKeyCertifies` was seen to fail without the fix.
