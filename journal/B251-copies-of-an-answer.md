# B251. A crowd can have a slow client of plain streams ended for the copies of its answer

**Partly open.** Over QUIC, an inbound client that takes answers in a stream can be dropped if over 48 KiB wait in its path, while hostile peers fill the budget for peers.
Nodes of this version take answers in datagrams where they can. Another client avoids it by doing the same, or by using TCP.

## How it showed

Found by a reviewer of the fix of B140.

The review of [B140](B140-room-for-answers.md) tested what its author had suspected. A peer over TCP that could not empty its socket's buffer was ended as soon as a crowd passed the budget.

## Cause

What yamux has yet to write, and what quic-go has not had acknowledged, is charged like data that has come. In a crowd an inbound peer keeps only 48 KiB of that, and a slow peer's is the oldest.

## Fix

Only 40 KiB may wait in yamux, where 128 could.

Over QUIC the same bound would hold every stream to 40 KiB in a round trip. Counting those bytes as answers was considered and not built: an answer that is being written would count twice,
and peers that stop acknowledging could pass the budget for good. Left to try: free an answer piece by piece as quic-go takes it, and then count the pieces as answers.

## Tests

`p2p.TestBugACrowdDoesNotEndASlowClientForItsCopiesInYamux` has a real connection, and failed before. `p2p.TestBugACrowdDoesNotEndASlowClientForItsCopiesInQUIC` is on the meter alone, and is expected to fail.
The first shares its beginning with `TestLittleWaitsInYamuxForAPeerThatDoesNotRead`, whose steps and limit are the same as before.

## Cost

Over TCP a node writes frames of 10 KiB, where they had 32, so it makes three times the system calls. That was not measured. The protocol has not changed.

## Review

Someone who did not write the fix read it, and found nothing. The older test has the same steps and limit. Its lock is now released by a cleanup, which runs before the hosts are closed, as it did.
