# B5500. A leader that could not commit kept the lead

**Fixed.** A leader that has waited 3 s for a commit falls silent, and the others elect another.

## How it showed

A model, as a tester, found both on real processes. In `signers/03` large packets from the leader were dropped, and no block came in 90 s. In `signers/05` its link fell to 2 Mbit/s, the chain ran at a thirtieth of its pace, and `handover` timed out.

## Cause

Heartbeats have a connection of their own, so they kept Raft's lease. A handover had 1.2 s in which to bring the heir an entry that took longer. The ranking timed only the commits that succeeded.

## Fix

[`progress`](../../sequencer/group/progress.go) holds the rule, and [its page](../commit-or-leave.md) the options. A handover gets twice the time of a recent commit, and a commit that times out counts for the ranking.
The status names a member that has resigned, until the next entry commits.

## Tests

`TestALeaderThatCanSendHeartbeatsButNoBlockIsReplaced`, `TestTheStatusSaysWhyALeaderHasResigned` and `TestALeaderWhoseBlocksTakeSecondsCanHandOver` were seen to fail without the fix.
`TestMembersShareTheDoublingOfTheLimitAndThenForgetIt` holds the back-off. In one run of each tester's script, the chain went on within 6 s and 10 s.

## Cost

If every link or disk needs over 3 s for a commit, a group has up to three needless elections before the limit has grown. For a minute after a resignation, the next such fault takes twice as long to end.
