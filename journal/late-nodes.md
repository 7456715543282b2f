# Where the latest nodes lose their time

**Decision.** A TCP stream is priced as a link, a long queue costs five times as much as a short one, and a thin publisher deals more spare stripes. The target on random worlds is still missed.

Every figure is simulated. Small cases are scenarios of `scenarios/stalls` cut to about 25 s, and worlds scaled to 50 to 90 nodes. They were used for tuning, and the hard ones move by a factor of two between takes.

## Who is late

A scratch build noted, for each segment at each node, how long its repair spent in each state. In the six failed worlds of [seeds 930000 to 930029](judging-worlds.md), every late node that was traced had no UDP.
In the slowest 2% of segments, under two chunks were pulled in most cases: the node's own routes were slow, and repair rightly waited while they trickled. So the routes had to change.

| Cause | Change | p99, ms, before → after |
|---|---|---|
| Up to 13 stripes on one TCP stream, which under 1.8% loss carries about three | A stream is priced as a link of 12 KiB a round trip (14 in this trial) | 930006: 1,047 → 558. 930014: 507 → 405. 930025: 1,258 → 913 |
| A node without UDP granted its guess of 25 Mbit/s, and held up its own acknowledgements | It offers only what it has made good | Three worlds, three takes each: 721 → 616 |
| A whole small segment overwrote the times of routes, and a parent was blamed for a turn that it had not heard of | Neither counts | `02`: 1,124 → 688. `07`: 5,126 → 3,662 |
| Between runs of large blocks, the trees moved to near, thin parents | A queue from 200 ms to 1 s pays 2.0 times its length, and not 0.4 | `02`, `07`, `10` and 930024, four takes each, without the upper end: 2,623 → 1,665 |
| With 38 roots, a few lost chunks cost a round trip | A publisher deals as many as leave in 180 ms, and not 60 | `tip-thin-source` on 100 nodes: 479, 427 → 337, 347. 930018: 411, 404 → 354, 366 |

Figures for several cases are geometric means. Without the upper end of 1 s, `thin/bursts` went from 5.5 s to 8.5: where every queue is seconds long, the penalty only magnifies errors in the estimates.

## What did not pay

| Tried | Outcome |
|---|---|
| A higher penalty on every queue | As good in the hard cases, and 7% slower in six easy ones |
| Not blaming a parent while its price explains the wait | 1,701 against 1,665 |
| Pulling the last four chunks without waiting for a pause, and the oldest segment beyond the budget | 1,403 against 1,310 |
| Pulling first from peers that offer the segment early | 1,863 against 1,780 |
| Offers that include the uplink's backlog; means that forget ten times as slowly; a larger least gain | Within the noise |
| Fewer spare stripes where parents' queues are long | The same lag, and 6% fewer bytes |
| More roots at each peer, or at inbound peers | Within the noise |

Two rules were deleted: that a later stripe escapes the shared queue, and that the least gain falls when many routes die at once. A third, that parents which owe chunks are asked last, had shown no gain either, and was put back:
without it a test of withholding failed on four seeds of eight, against one. The price by replay stays too. It now also prices streams, and without it `02` took 669 ms in place of 565.

## Results

These are whole runs, with the budget for upkeep, at "Take out the quick following of a shift in every time". Cells are p99 in ms, and in brackets the nodes that were late.

| | Limit | Before | After |
|---|---:|---:|---:|
| World 930006 | 830 | 701 (1) | 545 |
| 930015 | 742 | 635 (1) | 687 (1) |
| 930020 | 534 | 198 (2) | 178 (2) |
| 930024 | 852 | 1,104 (2) | 1,173 (2) |
| 930025 | 798 | 460 (3) | 456 (4) |
| 930029 | 826 | 1,135 | 686 |
| `02-runs-on-thin-uplinks` | 932 | about 1,100 | 563 |
| `04-no-udp` | 898 | 1,000 to 1,200 | 1,264 |
| `06-false-site` | 728 | 1,900 | 792 |
| `07-thin-publisher` | 3,064 | 4,900 | 3,795 (6) |
| `10-site-outbound` | 890 | 3,200 | 1,303 |
| The reference network, 200 nodes | 370 | 337 | 337 |

**So four of the six worlds still fail**, and only `02` meets its limit. The other 24 worlds were not run again at their full size, and no fresh one was.
On 150 nodes, `sybil-30`, `backdate`, `swallow` and `stream-4000` stayed within 3%, and `modest-leech` and `on-off` got faster. That was before the last three changes.

## What is left

- **False sites.** With the site's delay forced to zero, five small cases went from 1,764 ms to 1,340, and from 14 late nodes to 6. Far parents on full uplinks, and far TCP streams, look like a shared link.
  In one take of three of `thin/bursts`, a whole region took itself for a site and fell behind for good. The relay before these changes did not, and nor did three takes with the budget for upkeep. Its p99 is now 5.7 to 6.0 s, where it was 5.5 to 5.7.
- **A node without UDP whose uplink is thin, or suddenly narrows,** still sends offers and headers to 40 to 60 peers by its first guess, and its acknowledgements wait behind them.
- **A cold start among thin uplinks** (`06`, world 9171). For 8 s most nodes have too few peers to get 32 stripes. The backlog of 7 s then takes 30 to 40 s to drain. Once it has, `06` is at 460 ms, within its limit.
- **Wide uplinks behind NAT are used far less than they could be** in `02` and `07`, since few thin nodes are connected to them. Peers are chosen by distance, and not by uplink.
