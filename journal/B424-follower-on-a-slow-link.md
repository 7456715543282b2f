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
