# B561. A Follower on a slow uplink still hangs on its long list, unless its own `Silence` ends the attempt

**Open.** After one node's refusal, a Follower whose long list is too slow to send never returns to the short one if the node hangs up first, or if the context of `Next` ends first.
A `Silence` under 15 s, with a context that lasts longer, avoids it.

## How it showed

Found by a tester of the fix of B543, on real processes, against P63.

A Follower had 4,000 blocks above finality. One node had pruned them, one was down, and an archive had them all. No event came in 90 s, twice in each of these cases:

- At 128 kbit/s with a `Silence` of 30 s. The node gives a request 15 s, and hung up.
- At 192 kbit/s with the default `Silence`, and a caller that gave each `Next` 5 s.

Both passed at once if no node had pruned. At 128 kbit/s with the default `Silence` and no deadline, the event came after 18 s.

## Cause

`Follower.Next` sets `shortTurns` only if the attempt ends with `errSilent`.

## Fix

None yet. It should also do so if an attempt with the long list had connected, and ended without an answer in any other way.
To do so after every failure is too much: a node that is down then fails `TestAFollowerNamesEveryBlockThoughAnotherNodeIsDown`.

## Tests

`client.TestBugAFollowerGoesBackToItsShortListHoweverTheLongOneFails` has both cases, and is expected to fail.
