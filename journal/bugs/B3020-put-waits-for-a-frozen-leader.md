# B3020. A devnet's put waited a minute for a leader that had frozen

**Fixed.** The call ends as "unknown" once the leader is silent and another member leads.

## How it showed

Found by a developer (a model) on a busy machine. `TestAGroupOfSignersFailsOverAndLosesNothing` stood in one `dev_put` for over 30 s, though the group had failed over in under a second.

## Cause

The leader said that it led, and was paused before the put reached it. Only the minute that a forwarded call may take ended the wait.

## Fix

While the call waits, the devnet asks every 500 ms who leads. A leader that still answers is waited for, since it can say what became of the call.

## Tests

`TestAPutAtALeaderThatHasFrozenEndsOnceAnotherLeads` was seen to fail without the fix.

## Cost

None for a call that is answered within 500 ms.
