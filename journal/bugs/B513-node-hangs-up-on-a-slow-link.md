# B513. A node hung up on a caller that needed over a minute for one message

Fixed by [reserving memory](../reserving-memory.md): an event holds no memory, so a WebSocket needs no deadline. `TestALargeEventCrossesAnyLink` holds that. A Follower doubles the silence that it allows each time that an event breaks off, up to 32 times its `Silence`. A reply over HTTP still needs 128 KiB a minute. The rest of this page is about the first fix.

## How it showed

Found by a tester of the fix of [B424](B424-follower-on-a-slow-link.md), on real processes.

At 256 kbit/s and less, a Follower had not passed a block of 1 MB after 300 s. The node hung up each minute, and sent the same event from its start.

## Cause

All that was queued for a caller had one deadline, however steadily the caller read.

## Fix

The minute begins anew with every 128 KiB that the caller takes. That holds for replies as well.

The other bounds are as they were. The message counts as stalled after a second, and gives way when another caller needs the room ([B19](B19-silent-callers.md), [B152](B152-unread-changes.md)).
A subscription whose notification takes over 15 s is still ended, after that notification, and a Follower then resumes.

## Tests

`TestALargeMessageCrossesASlowLink`, and `TestACallerThatDripsOrStopsReadingHasOnlyAMinute`, which also passed before. The tester's case passes on real processes, at 256 and 128 kbit/s.

## Cost

While nobody else needs the room, a caller can keep a reply in memory for a minute for each 128 KiB. Queued messages take a system call each. Speed was not measured.
Below about 17 kbit/s by calculation, and about 32 as measured, a large message still never arrives, and a Follower keeps trying.

## What that left open

P32 and P63 promise every block at any rate, and [the RPC's limits](../../docs/rpc.md#limits) name 17 kbit/s, which is not always enough. `TestBugALargeMessageCrossesAVerySlowLink` showed it.
 A longer deadline only moves the limit. With none while nobody wants the memory, a caller that never reads would keep its connection, which the test of dripping forbids. An event that could be resumed in its middle would end it.

## Review

A tester who did not write the fix tried it on real processes, at `bae3bbd0`. The outside check's `hostile-callers` passes. Beside 20 Followers that had been reading one event for 70 s, `getBlock` was answered at once, and the node stopped in a second.

- Through a relay on loopback, an event of 600 kB arrived at 32 kbit/s. At 24 and 19 the node hung up on a caller that read steadily, in one run each. So 17 kbit/s is not always enough, probably because the kernels make room in large steps.
- On a link shaped by `tc tbf`, a large event arrived at 64 kbit/s. At 32 the Follower itself kept hanging up for silence, and passed with a `Silence` of 60 s.
- **Many Followers that each need over a second for an event can stop one another for good**, as they did before the fix. When their events do not all fit, each that waits closes one that is being read, which then resumes and closes the next.
  Of 100 on a shared link of 100 Mbit/s, one passed a block of 1 MB in 90 s. Of 40 at one address, with 1 Mbit/s each, none did in 120 s. Fifteen of those passed in 17 s.
