# B265. A peer on a slow TCP link was dropped as silent in the middle of every large block

## How it showed

Found by the outside check.

In the outside check's `slow-link`, with real processes and a proxy that throttles. At 16, 24 and 32 kbit/s a new node dropped its only peer about every 21 s, while a block was arriving at the link's full rate, and so never had block 1. At 48 kbit/s it dropped it once.
Promise 5 holds however slow the peer is.

## Cause

Only a whole message counted as a sign of life. Over TCP a pong waits behind what the kernel and the path already hold, and on such a link that takes longer than the 15 s that a pong has.

## Fix

Over TCP, the bytes of an answer count as a sign of life too (`answerAdvanced` in `peerset/keepalive.go`). A hostile peer gains nothing, as it could always answer pings.

## Tests

`TestAPeerWhoseAnswerIsArrivingOverTCPIsNotTakenForSilent` fails without the fix. The first case was run again. With the fix no peer was dropped at 16 or 24 kbit/s, and at 24 a block of 330 KB came in 123 s. Without it each node dropped its peer four times in the first two minutes.
That was with small blocks that do not travel as chunks: those that do are [B266](B266-relay-starves-history.md).

At 16 kbit/s that block took 190 s in one run. In another, one of two nodes did not have it after 360 s, though it kept its peer; the cause is not known.
At 12 kbit/s one of two nodes still dropped its peer once in 80 s, as the bytes come in frames that then take longer than a pong has while the tip is fresh.
A server still drops an asker that sends nothing of its own while its ping is held up. No real node was seen to be so quiet, but the check's own client was, at 128 kbit/s.

## Cost

None that is known. No format or protocol has changed.

## Review

Someone who did not write the fix read it, and found no fault. A peer that drips an answer can keep its connection, as one that sends any small message always could.
The time that this renews decides only pings and the drop for silence, and a stranger cannot begin an answer. Its test fails without it. No real slow link was run.
