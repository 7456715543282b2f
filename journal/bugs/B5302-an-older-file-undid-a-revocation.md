# B5302. An older genesis file undid a revocation, once the rules keys had been replaced

**Fixed.** The node dropped the new key's blocks, and answered from the revoked key.

## How it showed

A model, as a tester, found it on real processes (`keys/04`), in 4 runs of 4. The tester predicted the same at the signers, and a test showed it: a group that restarted with the older file went back to record 1.

## Cause

A record of other rules keys began the count again, whatever its number.

## Fix

The numbers go on across a change of the rules keys (`RecordID.Outlasts`). A node whose file has a lower record is one that lacks its record: it drops nothing and answers nothing. Signers refuse to go over to it. The runbook already signs the last record again, so it is unchanged. The count begins again only after a number above 2^52, so that a thief of the rules keys cannot use the numbers up.

Listing the rules keys that a directory has left was rejected. It needs a new field, and does not help a node that joined after the change.

## Tests

`node.TestAnOlderGenesisFileUndoesNoRecordThoughItHasOtherRulesKeys` and `sequencer.TestSignersThatRestartWithAnOlderFileOfOtherRulesKeysKeepTheirRecord`. Both failed before. `TestSignersGoOverToOtherRulesKeysAsTheyRestartWithTheNewFile` went from record 7 to record 1, and now keeps the number, as the runbook does.

## Cost

A file of new rules keys must not have a lower record than the chain has had.
