# B591. A slow TCP peer is dropped as silent while its data arrives behind a lost segment

## How it showed

Found by a tester of the fix of B521, on real processes at `bfa79f24`.

A node with only TCP fetched a block of 950 KB from its only peer, through `tc tbf` with no other delay or loss. Runs lasted 200 to 420 s.

| Link | Queue | Runs in which a connection was ended |
|---|---|---|
| 24 or 32 kbit/s | 5 to 10 s | 14 of 25, up to four times in 200 s |
| 32 kbit/s | 1 or 3 s | 0 of 4 |
| 64 or 128 kbit/s | 5 to 35 s | 0 of 5 |

Of the 13 of those 25 runs that were given 420 s, 12 had the block in the end.

## Cause

TCP hands over nothing that follows a lost segment until its copy has crossed the queue, and the copy may be lost too. Both judges of silence count only what has come in order.

- The peer set (`answerAdvanced`, by `Env.Arrived`) gives up after 8 s or more without a message or more of the answer. That ended nearly all of those connections. In the traces that were read, segments were coming at the link's full rate.
- The transport (`crossedSocket`) reads the kernel's `bytes_received`. It ended one connection in whose last 30 s about 75 segments had come.

## Fix

- The transport takes any segment with data for a sign of life (`tcpi_data_segs_in`). The kernel of a frozen program sends no new data.
- `Env.Arrived` counts a byte for each segment that has come out of order (`tcpi_rcv_ooopack`), so the fetcher too sees that the peer is sending.
- A sender may then pause for over 10 s before it repeats the lost one. So for a minute after such a segment the peer set leaves the peer to the transport's 30 s.

## Tests

`p2p.TestWhatComesBehindALostTCPSegmentIsASignOfLife` and `TestWhatComesBehindALostTCPSegmentBreaksASilence` show the two judges on real sockets, and failed before. The first has one more assertion.
`peerset.TestATCPPeerHasTimeToRepeatALostSegment` holds the third rule.

The tester's case, on real processes at 24 and 32 kbit/s with queues of 5 and 10 s: none of 6 runs lost a connection, and each had the block after 268 to 366 s. Of 6 runs of the old build beside them only 1 did, so that alone shows little.

## Cost

A TCP peer on a lossy path that dies is kept for 30 s, where it was about 8. A frozen one may be kept for a minute after its last loss. Each call of `Arrived` for a TCP peer is a system call.
Only Linux is asked, and before 5.4 it does not count segments that are out of order. No message has changed.

## Review

Someone who did not write the fix read it at `5635544c`, and saw each of the three tests fail when its rule is taken out. The two older tests lost only their marks.
On real processes, a TCP peer behind 5% loss was frozen, and was dropped after 29 s (one run). The case on a slow link was not run again. Nothing broke.
