# B251. A crowd can have a slow client of plain streams ended for the copies of its answer

An inbound client that took answers in a stream could be dropped if over 48 KiB waited in its path, while hostile peers filled the budget for peers.

## How it showed

Found by a reviewer of the fix of B140.

The review of [B140](B140-room-for-answers.md) tested what its author had suspected. A peer over TCP that could not empty its socket's buffer was ended as soon as a crowd passed the budget.

## Cause

What yamux has yet to write, and what quic-go has not had acknowledged, is charged like data that has come. In a crowd an inbound peer keeps only 48 KiB of that, and a slow peer's is the oldest.

## Fix

Only 40 KiB may wait in yamux, where 128 could.

Over QUIC the same bound would hold every stream to 40 KiB in a round trip. There an answer is given to quic-go in parts of 16 KiB, and each is freed once it has been taken.
What quic-go keeps of the bulk stream is then charged as answers, for which nobody is ended. Only one part is held twice, and the server sees the whole charge, so peers that stop acknowledging stay within their pool and reserves.

## Tests

`p2p.TestACrowdDoesNotEndASlowClientForItsCopiesInYamux` has a real connection, and failed before. `p2p.TestACrowdDoesNotEndASlowClientForItsCopiesInQUIC` is on the meter alone. It has gained one line, which tells the meter that its stream is the bulk stream.
`p2p.TestWhatQUICKeepsOfAnAnswerIsChargedOnceAndEndsNobody` has a real client that stops acknowledging, and is ended if the meter is not told.
The first test shares its beginning with `TestLittleWaitsInYamuxForAPeerThatDoesNotRead`, whose steps and limit are the same as before.

## Cost

Over TCP a node writes frames of 10 KiB, where they had 32, so it makes three times the system calls. That was not measured. The protocol has not changed.
An answer in a QUIC stream is copied once more. While a crowd fills the pool, such a client gets one reserve in a round trip, as one that takes datagrams does ([B140](B140-room-for-answers.md)).

## Review

Someone who did not write the fix for yamux read it, and found nothing. The older test has the same steps and limit. Its lock is now released by a cleanup, which runs before the hosts are closed, as it did.

A second reviewer ran the fix for QUIC on real processes. 140 hostile peers kept the budget full with unfinished messages for 30 s, while 40 clients of plain streams took full blocks over paths that stalled for 4 s now and then.
Before the fix 14 clients were cut off without a goodbye, in one run. After it none was, in two, though 5 and 11 were evicted with a goodbye as the crowd took the slots. The node took at most 299 MiB, of the 320 that it may.
The line that the meter's test has gained only names the stream. That test and the new one both fail if the stream is not counted as answers.
