# B1051. A member whose sequencer had not opened took the lead and kept it

## How it showed

Report `signers/06`. Found by a tester (a model) on real processes. A standby hung in `sequencer.Open` and was elected. No block came, and the status named no problem (P91).

## Cause

Only an open sequencer gave up an unused lead, and a member without one counted as fit.

## Fix

Such a member is unfit, says so, and passes the lead to one that has a sequencer. A leader prefers heirs that are fit. [The design](../fitness-to-lead.md) says why it does not always.

## Tests

`TestAMemberWithNoSequencerSaysSoAndPassesTheLeadOn` was seen to fail without the fix.

## Cost

The status of a group with no sequencers names a problem.
