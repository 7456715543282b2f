# B561. A Follower on a slow uplink still hangs on its long list, unless its own `Silence` ends the attempt

## How it showed

Found by a tester of the fix of B543, on real processes, against P63.

A Follower had 4,000 blocks above finality. One node had pruned them, one was down, and an archive had them all. No event came in 90 s, twice in each of these cases:

- At 128 kbit/s with a `Silence` of 30 s. The node gives a request 15 s, and hung up.
- At 192 kbit/s with the default `Silence`, and a caller that gave each `Next` 5 s.

Both passed at once if no node had pruned. At 128 kbit/s with the default `Silence` and no deadline, the event came after 18 s.

## Cause

`Follower.Next` sets `shortTurns` only if the attempt ends with `errSilent`.

## Fix

It goes back to the short list whenever an attempt with the long one had connected, and got no answer.
It keeps to that until there have been as many refusals as there are nodes. A first form counted attempts, and still failed two real runs of three, as the abandoned upload filled the link.

## Tests

`client.TestAFollowerGoesBackToItsShortListHoweverTheLongOneFails` has both cases. On real processes the tester's first case passed in two runs of three, in 16 and 18 s.
In the third no event came in 90 s. The long list had been sent only once, and later connections failed, most in their handshakes. The abandoned upload had probably filled the link, but that was not traced.

## Cost

None known.

## Review

A tester who did not write the fix only read it. The test's limit had gone from 2 s to 30, and they checked that both cases still fail without the fix.

Another tester tried to repeat the run that had no event, and could not. On real processes and links shaped by `tc tbf`, the first case had its event in all of 36 runs, after 13 to 30 s, and the second in all of 31, after 5 to 13 s.
So did 24 runs at 64 kbit/s or with a `Silence` of 2 s. The shaper was on the Follower's own device, on a router, or on loopback for both directions, with queues from 50 ms to 1 MB.
With a deep queue on loopback, the first attempt after the abandoned upload took 8 to 9 s. Their node without the blocks had begun from a checkpoint, and their chain stood still. The failed run's rig was not at hand, so its cause is still unknown.
