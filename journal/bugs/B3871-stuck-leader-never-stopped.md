# B3871. A member whose handover was stuck did not stop if it lost the lead, and could be elected again

**Fixed.** The time for which it is stuck adds up over its terms, and a refused entry makes it look.

## How it showed

`TestALeaderWhoseHandoverIsStuckStops` failed once on a starved machine, amid 29 elections in 90 s. A developer (a model) traced that by reading Raft, and then showed it by cutting the leader off every 5 s.

## Cause

After two failed handovers to one silent member, Raft can refuse every entry for good, in later terms too. The member stopped only once that had lasted for over 10 s of one term.
And if it was elected again with nothing left to apply, it claimed the lead without asking Raft, and never looked again. The chain would then have stood still. Only a test that skips a handover's checks has got Raft that far.

## Test

`TestALeaderWhoseHandoverIsStuckStopsThoughItKeepsLosingTheLead` was seen to fail without the fix.
