# B424. On a slow link `client.Follower` hung for ever at one large block

## How it showed

Found by a tester of the clients, on real processes.

At 1 Mbit/s a Follower never passed a block of 1 MB. It hung up every 10 s, and was sent the same event from its start.

## Cause

`Silence` was a deadline for the whole event.

## Fix

It begins anew with every 4 KiB that comes.

## Tests

`TestAFollowerWaitsForAnEventThatIsStillArriving`. The tester's case passes on real processes.

## Cost

A node that sends only 4 KiB in each `Silence` keeps the Follower for as long as its event lasts.

## Review

A tester who did not write the fix tried slower links on real processes, at `daef7c8c`. A block of 1 MB passed at 512 kbit/s. At 256, 200 and 128 kbit/s it had not passed after 300 s:
the node hangs up on a write that takes over a minute, and the Follower is sent the same event from its start.

That is fixed as [B513](B513-node-hangs-up-on-a-slow-link.md).
