# B562. At a block of many small writes, subscribers each hold half of the memory that they need

## How it showed

Found by a tester of the fix of B542, on real processes, against P63. It is older than that fix.

A chain had one block of 104,854 writes, each with a key of three bytes and a value of one. Followers began at block 0, and were closed again and again "because others needed the memory".

| Followers | Link | `--memory` | Passed the block |
|---|---|---|---|
| 4 at one address | loopback | 256 MiB | none in 15 s; before the fix of B542, none in 20 s |
| 4 at one address | 8 Mbit/s each | 256 MiB | none in 90 s, and none in 60 s |
| 10 at 10 addresses | 8 Mbit/s each | 256 MiB | none in 90 s |
| 2 at one address | 8 Mbit/s each | 256 MiB | all in 4 s |
| 4 at one address | 8 Mbit/s each | default | all in 4 s |
| 200 at one address | loopback | default | all in 48 s, after 793 retries |

Four passed a full block of 1,000 large writes in 1 s, with 256 MiB.

## Cause

By reading. For an `apply`, `feed/changes.go` holds 3 MB for the diff, and then asks for 3.3 MB more for its writes. Four first parts fill an address's 12 MiB, and all wait for the second.
Parked memory is closed only down to a quarter of the budget, and one that was closed comes back and takes a first part again. Nothing is being sent, so [nobody is spared](B542-slow-subscribers-close-each-other.md).

## Fix

A subscriber that cannot have the second part at once gives back the first, and waits for both together. It then reads the diff again.

## Tests

`rpc.TestFollowersDoNotBlockEachOtherAtABlockOfManySmallWrites`. The tester's first case passes on real processes.

The test was written to fail within 3 s. With the fix it takes 0.5 s, but under `-race` only 5 of its 8 followers had finished by then, so it now waits a minute. Without the fix none finishes in that minute.

## Cost

When memory is short, a subscriber may read a diff twice. That was not measured.

## Review

A tester who did not write the fix found that it made things worse on slow links: [B630](B630-event-memory-closes-the-spared.md). They checked that the test still fails without the fix at its longer limit.
