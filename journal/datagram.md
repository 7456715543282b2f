# One datagram transport

**Decision.** The relay's messages, its chunks and history all go through one datagram transport with three priorities ([the rules](../docs/protocol/datagram.md)). A sender paces everything
at its uplink's rate, and each receiver shares out its own downlink as standing token buckets. The relay estimates no rates and does no pacing. This replaces
[chunks in datagrams](chunks-in-datagrams.md), [detours](history-in-datagrams.md), and the relay's own rules for [uplinks](relay-uplink.md) and [downlinks](relay-downlink.md).

All figures are single runs with seed 1, on a machine shared with a load of 30 to 120. *Real* means `lab/bottleneck`: real sockets and one emulated link in a network namespace.

## The problem

There were two datagram protocols beside QUIC's Reno, and each connection controlled only itself. But a thin downlink is filled by twenty parents together, in a burst that is
over before any feedback returns. Only the receiver sees the sum. Nodes on 8 Mbit/s, nearly twice the chain's rate, fell behind without bound.

## Sharing a downlink

Simulated at `ffea5b9`, which has all four (`BenchmarkSharing` in `lab/simnet`). 18 parents, 20 to 200 ms away, push 1.2 MB within 50 ms of each other, with 0.1% loss.
The median time for all of it in ms, and how many of its 864 packets the link dropped:

| Link and queue | **Standing buckets** | Standing rates, no burst | A grant for each burst, as in Homa | Each connection alone |
|---|---|---|---|---|
| 8 Mbit/s, 16 packets | 1,392, 39 | 1,448, 48 | 1,406, 42 | 1,484, 795 |
| 8 Mbit/s, 100 ms | 1,285, 2 | 1,298, 3 | 1,321, 4 | 1,431, 425 |
| 8 Mbit/s, 1 s | 1,283, 0 | 1,294, 0 | 1,283, 0 | 1,264, 4 |
| 15 Mbit/s, 30 ms | 748, 5 | 755, 8 | 835, 15 | 785, 408 |
| 50 Mbit/s, 10 ms | 407, 33 | 401, 34 | 435, 0 | 377, 224 |
| 50 Mbit/s, 100 ms | 222, 0 | 276, 0 | 418, 0 | 212, 0 |
| 1 Gbit/s, 100 ms | 123, 0 | 146, 0 | 354, 0 | 124, 0 |

Homa's round trip is microseconds; ours is most of the budget, and a grant for each burst pays it on every block. Connections alone are as quick where the queue holds the block,
but on a thin link they send half of it twice, and control messages are lost with it. A bucket whose depth is the parent's share of the router's queue gets both: buckets that add up to the
link's rate and its queue cannot overflow it, whatever the size of the burst. So no constant depends on the block. The two rivals were built as variants of the same code, and not tuned.

## Measuring a link

Every datagram has a timestamp, and so a queueing delay. A delay that nearly all senders share is the downlink's. While it *grows* the link is full, and what arrives is its rate.
Growth, and not the level, is the test, since another program's standing queue says nothing of what is left. The sender does the same with the rest of the delay, which receivers report.

Real, 90 ms, 100 ms of queue, at `3116833`. Each rate follows the one above it at once:

| | Mbit/s | Taken for | First block after the step, ms | Median, ms |
|---|---|---|---|---|
| Downlink, 128 of 144 chunks | 50 | 48.3 | | 226 |
| | 8 | 8.2 | 1,245 | 1,272 |
| | 50 | 49.8 | 542 | 226 |
| Uplink, 64 of 72 chunks | 50 | 48.6 | | 136 |
| | 8 | 7.9 | 658 | 602 |
| | 100 | 86.3 | 498 | 96 |
| Downlink over TCP | 50, 8 | 54.6, 18.5 | | 234, 1,242 |

Estimate over truth in whole simulated networks, sampled every 2 s, as the 10th, 50th and 90th percentile:

| | Down | Up |
|---|---|---|
| Reference, 200 nodes: 50 Mbit/s | 1.00, 1.00, 1.00 | 0.50, 0.85, 0.97 |
| 100 Mbit/s | 1.00, 1.03, 1.05 | 0.74, 0.96, 0.98 |
| 1 Gbit/s | 0.18, 0.38, 0.57 | 0.64, 0.88, 0.98 |
| `thin-all`, 50 nodes | 1.00, 1.00, 1.00 | 0.88, 0.97, 1.06 |

A link that has never been full is known only to carry what it has carried, which costs nothing.

The uplink needed three kinds of evidence where the downlink needs one, because its delays come late, sparse and mixed with the receivers' own. A burst *proves* a rate by when it
arrived. A growing queue or an overflow measures it. And a period in which every long burst was slow *disproves* it, for nodes that send too little for the second.

## The tunnel

A path without UDP gets the same datagrams inside the connection's stream. That was less code than a second way to push, recall and grant, and it makes the change from one way to the
other lose nothing. A tunnel's delays are mostly TCP's, though. Letting them vote took a 50 Mbit/s downlink for 3 to 43, and a gigabit uplink for 3 to 42. Ignoring them left the first guess
standing on links a sixth as wide. So a node that has only tunnels uses a coarse rule: when everything has been delayed for half a second, the link is the most that it lately carried.

## History

History has a window for each connection that backs off at 6 ms of queue, as the detour's had, but no Reno stream beneath it. Mbit/s of history, and of its rival, on 20 Mbit/s at 90 ms:

| Queue | Real, beside Reno | Real, beside BBR | Simulated, beside Reno |
|---|---|---|---|
| 100 ms (simulated: 50), one sender | 1.3, 17.9 | 0.9, 17.7 | 1.3, 17.9 |
| 100 ms, four senders | 5.8, 13.4 | 2.4, 16.4 | |
| 10 ms, one sender | 8.2, 7.6 | 0.6, 18.2 | 6.4, 10.8 |

Alone and real, it gets 9.3 of 10 Mbit/s at 215 ms with 1% loss, and four senders get 95 of 100. Four into a gigabit get 955 where the detour gets 929, run one after the other at a load
of 30. At a load of 80 they got 368, presumably as a stalled process looks like a queue; the detour was not run then.

A queue of 10 ms shows no delay, so there losses must decide. Four rules were simulated, with history's and Reno's share of the last row:

| A loss is an overflow if | | |
|---|---|---|
| over a tenth is lost | 18.8, 0.4 | |
| the least delay of its round trip showed a queue, and chance does not explain it | 18.4, 0.6 | a queue that is full only for moments passes for chance |
| and also if delays at losses lie above the mean | 18.5, 0.7 | and a path with 0.1% loss fell to a quarter |
| **the delay in its own report shows a queue, and losses without one do not explain it** | 6.4, 10.8 | |

## Wrong guesses

- **That three peers who agree are enough.** Where all links are thin, all uplinks fill with the same block, and any three parents share a delay. A tenth of the estimates were under 0.36 of the truth.
  A fall now needs 25 ms of queue and two fifths of the peers.
- **That control messages are too small to pace.** A source on 2 Mbit/s announced a header to a hundred peers: 38 KB, or 150 ms. The chunks behind it looked slow, and the estimate fell to a third.
- **That the least delay is easily seen.** A child that gets only bursts, always in the same place, never sees an empty path, and "proved" 8 Mbit/s to be 23. It now gets an empty datagram every 3 s.
- **That a probe may wait for an empty queue.** With 20 ms of jitter there never is one, and an uplink of a gigabit stayed at 3 Mbit/s. It also probes after 1.5 s without evidence.
- **That polls should back off.** Losses come in runs, so the polls were lost with the data, and a block waited for seconds.
- **That wrong estimates were what kept the hardest worlds slow.** With both forced to the truth, worlds 2 and 13 (100 and 110 nodes) were no better: p99 6.4 s against 6.0, and 4.0 against 2.9.
  Small changes move the second between 0.8 and 4 s, so single runs of it say little.
- Two faults were found only by tests with real bytes. A control message just before a burst hid the burst's start, and took the uplink's estimate to its floor. And pieces that the limit on messages
  refused were lost for good if they had come by the tunnel.

What is left is in [open.md](open.md#the-datagram-transport).
