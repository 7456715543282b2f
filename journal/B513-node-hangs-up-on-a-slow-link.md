# B513. A node hung up on a caller that needed over a minute for one message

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
Below about 17 kbit/s, by calculation, a large message still never arrives, and a Follower keeps trying.
