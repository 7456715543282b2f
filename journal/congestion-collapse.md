# Fetching over a link that is thin, shared or misjudged

The fetcher of [download.md](download.md) assumed a wide link of its own. All figures here are simulated, with one seed, on scaled-down scenarios and a shared
machine. The relay and the transport changed between some of the runs, so small differences mean nothing.

## The problem

In world 13, seven nodes behind one 19 Mbit/s bottleneck fell a few seconds behind and then stood still for good. Each had opened 12 MB of requests, every answer
crawled, and below a fixed 256 KB/s crawling counted as withholding. So each asked more peers for the same blocks: about 120 timeouts and 100 hedges in 250 requests.
A node without UDP received 18.6 MB and kept 5.3. In `overload` the slow nodes advanced at 1% of their link.

A node cannot tell a full link from slow peers by looking. It can only ask one more peer and see. The old rules ran that test without limit, and the test could not be
taken back, because an answer that had begun to leave could not be recalled.

## What it does now

- **Tests are paid for.** The node believes that its link has the transport's estimate. Asking again for an answer that is on its way halves the belief, and only
  arriving bytes, or 30 s for each doubling, restore it. Every patience is a multiple of the time that the open answers need at the believed rate (`intake.go`).
- **What flows counts.** An overdue answer that is still arriving stays in the budget, which is two seconds of what arrives.
- **An answer can be cut short.** A `Cancel` now stops one that has begun ([datagram.md](../docs/protocol/datagram.md)), so a lost race costs only what had come.
- **Slow peers add up.** Up to 12 peers work beyond the budget while the link seems to have room, or while each adds its whole pace to the intake.
- **Drippers are auditioned against.** When an answer is 15 s old, four other peers are asked for a second, and kept only if one alone beats the whole intake.
- **A node leaves the tip only for its own link**, and not for slow peers (`follow.go`).

| | Nodes | Before | After |
|---|---|---|---|
| World 13, not live at the end | 99 | 7 | 0, with a p99 of 3.8 s |
| World 13 | 207 | not run | **12** |
| `overload`, the slow nodes' use of their link (0.8 is wanted) | 40 | 0.01 | **0.79** |
| `overload` | 100 | not run | **0.66** |
| `thin-joiner`, to the tip | 60 | 47 s | 39 s |
| `reorg-thin-link`, the thin nodes | 50 | 16 s | 15 s |
| `one-honest-peer` | 40 | 260 s | 239 s |
| `sybil-restart` | 120 | 12.7 s | 9.5 s |
| `herd-outage-48` | 48 | 8.8 s | 7.4 s |
| `attacks/betrayal-in-backlog`, recovery; the relay's changes share the credit | 100 | 18 s | 7.7 s |

At 60 nodes, worlds 2, 4, 16, 17, 22 and 33 end with every node live. In world 28 some nodes fall up to 20 s behind in each run of large blocks, and in different runs none to two were not live at the end.

In the simulator `catchup-genesis` is bound by the cost of applying blocks, and `catchup-checkpoint` has no state to serve. With real processes and a tenth of
the history, both lossy scenarios finished, in 22 s and 39 s.

## What failed

**Twelve requests at the start, whatever arrives.** On 1.5 Mbit/s their first windows overflowed the queue, and the silence that followed passed for withholding.
Now four start, and more as bytes come.

**One peer for each 64 KB/s of intake.** On 10 Mbit/s that was 19 flows. They did not share evenly: the near and early ones fell to 0.1 Mbit/s, held the oldest blocks
for 30 s, and a joiner was not at the tip after 68 s.

**Widening only by the fastest peer's pace.** It keeps a thin link to few flows. But in world 28 one near peer at 69 Mbit/s left a node three flows of 1 Mbit/s for a chain
of 13. It remains as one of two ways to have room, because it alone survives a wrong estimate: ten peers of 1 Mbit/s each show a queue, the transport reads that as a full
downlink, and a budget that followed the estimate sank from nine flows to one.

**Leaving the tip when 5 s behind with an eighth of the link in use.** When the whole of world 28 or 33 fell behind in a burst, nearly every node left, fetching alone never
got them within 2.5 s, and 59 of 60 were still out at the end. A tolerance of 20 s for links that are not full saved world 33 and not world 28. Leaving whenever the
transport said that the downlink was busy still emptied world 33 for a while (p99 3.2 s, against 0.33). Never leaving for that reason took `reorg-thin-link` to 26 s.
Hence the present list of reasons. The last, a stream that lets nothing through, was found by a test with one parent on a thin path.

**Leaving while the relay is merely deep.** In `thin-all` the first, random trees take 6 to 7 s, so half of the nodes left. Those that leave stop improving the trees, and fetch from uplinks that are
already full, so on 300 nodes 145 to 191 never came back. A node now stays while the relay is delivering its oldest block, for up to 15 s. On 300 nodes (seed 7, 35 blocks) all then reached the tip, the last after 77 s,
with a p99 of 1,623 ms. Allowing only the age to double, or asking whether most peers were ahead, did not save it. It has a price: in `overload` slow nodes use 0.66 of their link instead of 0.73,
and in world 28 on 60 nodes one node that had been up to 38 s behind now misses the whole measured window.
It also failed 8 of 300 streamed swarm seeds, whose tiny segments cost many copies, so it holds only for segments of 32 KB or more.

**Auditions of eight peers every 4 s, kept if they had not begun.** On 1.5 Mbit/s three rounds piled up, to 31 open requests.

**Sharing within a site.** While answers were slow, a node with *n* near peers that were also behind asked a far peer for a block with a chance of 1 in *n* + 1 in
each plan, and near peers beyond its budget. At its full size world 13 still ended with the same 12 nodes behind, so it was removed. Its bottleneck carries about one copy
of the chain for each of them, and they keep over a hundred flows in it, some of which do not move for 50 s.

We had guessed that this would leave fewer constants. It removed three absolute rates and sizes and added more than that, most of them for auditions.

## A test that passed by luck

The test of an honest peer among 80 drippers passed or failed with any small change. Run with the honest peer arriving at 24 different times, it missed its limit of 108 s in 9. There were two causes.

- **The remains of a withdrawn answer counted towards the peer's next one.** A dripper then looked nearly done for 35 s, and its block was not asked of the idle honest peer.
  We first blamed the wait before a hedge, and shortening that changed nothing for the better.
- **Each round of trials was compared with an intake that included the round before.** The intake then did not rise, the link passed for full, and trials paused for 30 s.

The first fix left 5 misses. With both there are none, and the time fell from about 100 s to about 46.
A trial that does find the link full now also lowers the belief. On 16 links of 1.3 to 2 Mbit/s that took a download from 1.49 times the link's time to 1.43, on average. Its test allows 1.5, so that margin is still thin.

## Sharing a site's bottleneck, the second time

[left-behind.md](left-behind.md) has what was changed after this.

The first try drew a chance in each plan, and with fifty plans a second that held nobody back. Now the choice is fixed (`site.go`). A node that has not gained for 4 s
on an idle link, while its nearest peers are behind and the others are not, calls those its mates. All leave the relay and cancel their far requests. Only those with
no mate of a greater id ask far peers. A node that has not gained after 30 s asks everyone again, for as long and then longer.

| World, at its full size | Before | After |
|---|---|---|
| 13 | 12 nodes not live at the end, over 2,000 missing pairs | 0 to 36 missing pairs and a p99 of 8 to 14 s; 0, 2 and 12 not live at the end of three runs |
| 5091 | 8 not live, 6 of them never | all have been live; 0 to 8 missing pairs, and 0 or 1 not live at the end |
| 5100 | 30 to 34 not live | **the same** |
| 5067, whose bottleneck is wide | p99 3.0 s | 3.7 s |

- Without asking whether equally near peers had kept up, a slow start in world 5067 passed for a jam, and its p99 was 19 s. Asking that most peers within half of the median round trip be behind lost the gain in 13 and 5091.
- Waiting 10 s before calling it a jam lost most of the gain too. So did a patience of 15 s, which ran out before the queues had drained.
- In world 5100, 34 nodes share 1.1 MB/s. With hardly any of them subscribing, handshakes and their retries alone offer it 2 to 4 MB/s. With handshakes made nearly free, it is still offered twice its rate, by
  streams, the transport's own signals and answers. No rule about blocks can empty that queue.
