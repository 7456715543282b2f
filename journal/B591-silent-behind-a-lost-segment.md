# B591. A slow TCP peer is dropped as silent while its data arrives behind a lost segment

**Open.** On a TCP link of about 32 kbit/s or less, with a queue of 5 s or more, a node can drop its supplier in mid-answer and begin the block again. That breaks promise 83, and delays promise 41. A shorter queue avoids it.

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

None yet. Any segment with data is a sign of life, and Linux counts those in `tcpi_data_segs_in`. The kernel of a frozen program sends no new data. Both judges should read that; the fetcher, which also uses `Arrived`, should go on getting bytes.
With a trial build in which the peer set did so, 1 run of 12 lost a connection, against 7 of 12 beside it.

In that run nothing at all came for over 10 s, probably while the sender waited to repeat a segment. To cover that too, the peer set could leave a TCP peer with an unfinished answer to the transport's 30 s.

## Tests

`p2p.TestBugWhatComesBehindALostTCPSegmentIsASignOfLife` and `TestBugWhatComesBehindALostTCPSegmentBreaksASilence` show the two judges on real sockets, and are expected to fail.

## Cost

None.
