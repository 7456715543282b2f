# B3723. An operator's choice of a leader was lost with the member that had handed over

**Fixed.** The heir is told of the choice before the handover.

## How it showed

A tester (a model) found it by reading, and showed it with real members in one process. The runbook restarts a member right after its handover. The named heir had then not learnt that it was chosen, and so would pass the lead to a nearer member.

## Cause

Only the old leader kept the choice, and the heir read it in its next survey, up to a second later.

## Fix

The old leader sends it in a call, and the heir keeps it.

## Tests

`TestANamedHeirKnowsOfTheChoiceThoughItsPredecessorStopsAtOnce` was seen to fail without the fix.
