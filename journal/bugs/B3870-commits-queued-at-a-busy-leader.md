# B3870. A leader whose uplink and processors were both busy took 800 ms for each commit, and kept the lead

**Fixed.** Its copies no longer queue, and a leader whose commits stay slow passes the lead on.

## How it showed

A run on [251 machines](../where-the-time-goes.md#on-251-machines) signed seven blocks a second of the peak's ten. A developer (a model) reproduced that on one machine.

## Cause

Losses lowered the rate of the copies to its floor, at which they took three quarters of the time, and the sender never made up for a wait for its processor. Only distance moved the lead.
[The journal](../slow-leaders.md) has the measurements and the fix.

## Test

`TestCopiesDoNotQueueAtALeaderThatWaitsForItsProcessor`, `TestCopiesToFourMembersDoNotQueueAtTheLeastRate` and `TestALeaderWhoseCommitsStaySlowPassesTheLeadThoughItWasChosen`, on a fake clock.
`lab/bottleneck --burdened 0 --withheld 0.33 --copies 8 --queue 20ms --mbit 1000` shows it on real processes.
