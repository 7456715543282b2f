# B461. A slow TCP peer was dropped as silent while it was taking an answer

## How it showed

Found by the outside check, on real processes.

In `quiet-askers`, five clients over TCP each take a block of 500 KB at 128 kbit/s, and answer each ping as soon as it reaches them. Three or four were dropped after 8 to 11 s, against promise 83.
B265 had seen this, and fixed only the other direction.

## Cause

A ping cannot overtake what is already in a TCP connection, and the time for its answer did not allow for that.

## Fix

Over TCP the pong has a minute more for each 64 KiB of answers that may be ahead of the ping, which is the least pace that the protocol asks for (`pingDelay` in `peerset/keepalive.go`).
Those are the bytes sent since the last ping that was echoed, and count up to 256 KiB, the window of a slow reader's stream.

The transport's own limit stays: a connection on which nothing at all has come for 30 s, not even credit or the echo of a yamux ping, is ended. That is what now finds a peer that dies in mid-answer.

## Tests

`TestATCPPeerHasTimeToTakeAnAnswerThatIsAheadOfItsPing` fails without the fix. `quiet-askers` was run again: 2 of 5 were served before, and 5 of 5 with the fix.

## Cost

A TCP peer that dies after it has been sent answers keeps its slot for up to 30 s, where it was about 8. One whose transport still answers, though its program does not, keeps it for up to four minutes more.
A hostile peer gains nothing, as it could always answer pings. No message has changed. The simulator does not count the bytes, and so keeps the old times.

## Review

A tester who did not write the fix found that **promise 83 was still broken below about 32 kbit/s**, at `8e3f43d6`, by the transport. Its limit is not only the 30 s of silence named above.
Yamux gives one write to the socket, and the echo of its own ping, at most 16 s (`ConnectionWriteTimeout` in `p2p/yamux.go`), and that also cut off clients which sent a ping every 2 s.

Clients that read steadily were cut off in 19 of 24 tries at 1,300 to 3,000 bytes a second, and in none of 16 from 4,000 up. A real node behind `tc tbf` at 12 or 16 kbit/s lost its connection every 18 to 37 s,
and did not have a block of 200 KB after four minutes, in four runs of four. At 24 kbit/s it had it in 91 s. A peer that died in mid-answer was dropped after 15 s, within the stated cost.
That is [B521](B521-slow-tcp-cut-off.md), which has been fixed since.
