# B542. Subscribers on slow links closed each other for ever at one large event

Fixed by [reserving memory](../reserving-memory.md): events are read in pieces from shared caches, so no subscriber holds memory for one, and none is closed for another's. `TestSubscribersThatStopAmidAnEventHoldNothingAndKeepNobodyWaitingAndCanAllFinish` holds that. The rest of this page is about the first fix, which is deleted.

## How it showed

Found by a tester of the fix of [B513](B513-node-hangs-up-on-a-slow-link.md), on real processes. It is older than that fix.

A chain had one block of 1 MB, which is an event of 2 MB. Of 40 Followers at one address, each on 1 Mbit/s, none had passed it after 120 s. Fifteen passed in 17 s.

## Cause

A message counted as stalled after a second, however steadily it was read. When the events did not all fit in memory, each subscriber that waited closed one that was in the middle of its event.
That one resumed, waited, and closed the next. Nobody finished. Large replies were under the same rule.

## Fix

Some connections are *spared* when others want memory (`internal/ops/jsonrpc/spared.go`), and so finish and make room for the next.

- They are those whose messages began first, of those that have taken 128 KiB of it in the last 15 s. One more is on trial for 15 s, since on a slow link the first progress takes seconds to show.
- They share the quarter of the budget that parked memory may keep ([B19](B19-silent-callers.md)), and have an eighth however much is parked.
- They never hold so much that the one who asks would not fit beside them. What cannot wait, such as an upload, still closes them if nothing else helps.

All others give way after a second, as before, so the queue of [B152](B152-unread-changes.md) keeps moving. To spare every reader would have let a crowd that reads slowly stop it.

## Tests

`TestOfACrowdOnSlowLinksThoseThatBeganFirstMayFinish` fails without the fix. `TestSlowReadersKeepNobodyOut` also passed before. No test was altered.
The outside check's `hostile-callers` passed, with a longest wait of 1.0 s. The tester's cases, on real processes, one run each:

| Followers | Link | All had passed after |
|---|---|---|
| 40 at one address | 1 Mbit/s each | 33 s; without the fix, none in 100 s |
| 100 at one address | 4 Mbit/s each | 23 s |
| 100 at 100 addresses | 1 Mbit/s each | 64 s |
| 100 | the node's, 100 Mbit/s | 31 s |
| 30 at one address | 256 kbit/s each | 121 s |
| 20 at one address, with `--memory 256MiB` | 1 Mbit/s each | 87 s |

## Cost

One caller that never reads can keep its memory for 15 s where it had one, and callers that read slowly can keep a quarter of the budget. Others then take their turns in the rest, so a round can take longer.
Each search for room sorts the connections that have something queued. Speed was not measured.

Those who are not spared are still closed and resume, up to eight times each on average in the runs above, and what they had been sent is wasted.
By reading, a crowd that exceeds the memory can still fail to finish if its links are under about 70 kbit/s, if one message takes over a quarter of the budget, or while hostile callers that read slowly hold the spared places.

## What that left open

A Follower that never passes a block breaks P32 and P63, and P84 lets a crowd only delay the others. `TestBugOfACrowdOnVerySlowLinksSomeoneMayFinish` and `TestBugSlowReadersThatBeganFirstDoNotHaveAFastOneClosed` showed one round of closing.
That it goes on for ever is by reading: the one real run under 70 kbit/s, below, did end. The places could go to those nearest to their end, and not to those that began first, but a crowd must then not be able to take them from a slow honest reader.

## Review

A tester who did not write the fix tried it on real processes, once each. Thirty Followers at 64 kbit/s had all passed after 496 s, and 40 at 1 Mbit/s after 46 s, behind 14 that had begun first and read at 100 kbit/s.
Subscribers can still block each other for good *before* anything is sent, for another cause: see [B562](B562-subscribers-each-hold-half.md).
