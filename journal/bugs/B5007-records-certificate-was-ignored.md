# B5007. Signers stayed stopped after a revocation whose certificate was of the unchanged finality key

**Fixed.** They submit a record's certificate to their nodes, once they have settled its block. This is K11.

## How it showed

A model, as a tester, saw it in [the second trial of stolen keys](../second-trial-of-stolen-keys.md). A thief had forked below the tip, so the record left part of that branch, and the certificate that should have ruled it out had no effect.

## Cause

No record makes a block final, so a node takes its certificate only with a new finality key. Nobody submitted it otherwise.

## Fix

A signer that hands its node the record hands it the certificate too, if that is for the settled block. The nodes' rule stays.
Another model, as a tester, then showed on real processes that the chain still stopped if any node had the record first: the signers settled nothing for a public record, and their nodes did not lack it. They now do both.

## Test

`sequencer.TestARevocationsCertificateRulesOutTheThiefsBranchThoughTheFinalityKeyStays` and `...ThoughTheNodesHadTheRecordFirst`.
