# B1062. A leader whose state hung in `Unwind` kept the lead

## How it showed

Report `t-group/06`. Found by a tester (a model) on real processes. Nothing was confirmed for 40 s, and the status named no problem (P91).

## Cause

`Unwind` and the check before each block used the state outside any timed step, and the status ignored a leader's hang.

## Fix

Both are timed steps, and the status reports a step that hangs.

## Tests

`TestALeaderWhoseStateHangsInUnwindLosesTheLead`.

## Cost

None.
