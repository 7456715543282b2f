# Sites and whole networks that fall behind

**Decision.** History backs off from any steady loss, and says nothing about the uplink. The nodes of a jammed site are patient only while they see their far paths overflow.
When a whole network is behind, nodes fetch different blocks, and a full uplink sends each block once.

All figures are simulated, and each is from one run unless it says otherwise. These worlds were used for tuning. Many have two outcomes, so one run proves little.
The relay and the peer set changed in the same hours, and share the credit.

## Where it stands

| Not live at the end | Before | At `cc71a3f` | Missing pairs | p99 |
|---|---:|---:|---:|---:|
| World 5100 | 34 | 0 | 0 | 29 s |
| World 9189 | 18 | 0 | 0 | 13 s |
| World 5091 | 3 | 0 | 0 | 1.4 s |
| World 13 | 0 | 0 | 0 | 0.7 s |
| World 5179 | 227 | **3** | 0 | 5.0 s |
| World 9176 | 35 | **9** | 0 | 13 s |
| World 9175, on 100 nodes | | 0 | 0 | 5.4 s |
| World 9018, on 80 nodes | | **77** | 111 | infinite |

The first four were run before at `816b1d0`, and the next two are from the results (`d759740e:results/worlds.md`). The tails are far above par: nodes now come back, but only after they have fallen behind.
`thin-all` on seed 31 meets both limits, with 24 s and 1,631 ms. It had already stopped collapsing at `816b1d0`, so that is not to the credit of this work.

## A site behind a bottleneck

We counted what was offered to the bottleneck, by class. In world 9189 it was five to ten times its rate, for the whole run.

| Seen | The wrong assumption | Now |
|---|---|---|
| History offered 100 Mbit/s to 21 | That an overflow shows as a queue, or as 16 losses at once. A queue that never drains cannot be seen, and a small window never loses so many | Losses add up across reviews, and the least window is a rate |
| Streams kept the link full for 25 s after all had left the relay | That 64 KB in a tunnel is little. There were hundreds of tunnels | A slow tunnel gets one run at a time |
| Polls and reports took a quarter of the link | That every message is in a hurry | Only the tip is polled for quickly |
| The site collapsed for good 30 s after it had begun to share | That giving up is harmless. All nodes did so at once | More nodes lead, in steps, and later while far peers lose a tenth. A leader then uses two peers |
| The site caught up, and fell behind again at once | That the relay would then fit | Nodes return one by one, and only from the tip |
| A leader on 10 Mbit/s supplied nine mates | That any node will do | Wide uplinks lead |
| Most requests to mates were refused | That "following" covers the newest blocks | A node in a jam tells what it holds |

**Patience needs evidence.** With the new patience alone, half of a thin network that had no bottleneck waited for each other after an outage. Of 99 nodes 13 to 38 were not live a minute later, in three runs.
So a jam is confirmed only by the losses of far peers that the node dialled, and thin nodes do not begin one without that. It is then 4 to 6, in two runs.

What failed, on worlds cut down to the site and about 60 other nodes:

- **Lowering the downlink's estimate while an overflow lasts** was tried only together with the other changes, and not kept. Mates' traffic raises the estimate again, and the stream is held by the chain's rate, not by credit.
- **Returning to the relay with only mates as parents.** World 5100 had 504 missing pairs, against none.
- **A fixed toll on imports after a jam** made no clear difference.
- **Taking any near peer for a mate.** Other sites are as near, and world 5100 collapsed. Only those that are behind are taken.

## A network that is behind as a whole

**Estimates of the uplink were wrong in three ways.** The ceiling left out what tunnels had been given, and halved right estimates. It never ran before the clock's zero, so the simulator's warm-up hid that.
And the queue that history keeps at a receiver passed for the sender's own. In world 5179 on 70 nodes, 39 were not live at the end with the ceiling, 2 without it, and 9 once it ignored history.
The last fault also kept seed 33000488 of the streamed swarm at three quarters of its link.

**Everyone asked the publisher for the oldest block.** In world 9018 it sent each about twenty times, while all other uplinks stood idle. We also cut off a publisher on 20 Mbit/s for 20 s, from nodes on 10 Mbit/s with full blocks.

| Mbit/s that a node keeps, about | World 9018, which needs 7.2 | The outage, which needs 4.2 |
|---|---:|---:|
| The oldest block first | 2 | not noted; the head barely moved |
| Scarce blocks from a random one on (`scarce.go`) | 7 | 1.5 |
| And few answers at a time, with "busy" for the rest | 7 | 4 |
| And each block once in 5 s (`full.go`) | 7, unevenly | 5 |

The third step was committed, removed for lack of a gain in the worlds, and brought back for the outage.

**That keeps pace, but does not reach the tip.** Whole blocks cross a thin network in 20 to 50 s, so nodes stay that far behind and never subscribe again. With a publisher on a gigabit they do recover. These did not help:

- **Staying in the relay while under a quarter of the peers are at the tip.** It was committed after one good run, and removed. After the outage with a wide publisher it left 14 nodes behind, against none. Staying only with a short backlog was no better.
- **Calling a block scarce only if few peers have it, or favouring older blocks.** Both left the network further behind.

## Narrow paths

Where every path carries 1 Mbit/s, the transport takes their queues for a full downlink, and the budget followed that down to two peers. A node that takes in under 1.25 times the chain's rate now tries half as many peers again,
and keeps them if that brings a fifth more (`breadth.go`). It then holds its lag at the 8 s that a block takes, where it had fallen behind without bound. It is not live at that lag.

## A thin link with a wrong estimate

The test for that allows 201 s. Over eight placements it took 213 s in the mean, so it had been passing by luck. Each doubt now takes a belief half of the way to what arrives, an answer that is more than half done has twice as long,
and trials that add nothing pause for a minute. All eight pass, at 190 s. A round trip of the transport's own, in place of the handshake's, gained nothing.

## What it cost

In `overload` on 100 nodes the slow nodes use 0.60 to 0.65 of their link in two runs, against 0.71 before. On 60 nodes it is 0.30 to 0.47 in three seeds, and 0.73 to 0.75 without `breadth.go`.
The first trial credits the start of the download to the added peers, and whole blocks from further peers then starve the oldest. Waiting for a steady intake and withdrawing a failed trial gave 0.57 to 0.67, but a slower recovery, and was not kept.

## When fetching only keeps pace

A node returned to the relay once its backlog was about a second old. That assumed that a node which keeps pace will empty its backlog. But a block is passed on only when it is whole, so over narrow paths
or many thin hops several are always on their way. A node that has fetched under 1.25 times the chain's rate for 8 s now subscribes again with its backlog, and stays (`standstill.go`).

| Not live at the end | Before | After |
|---|---|---|
| The outage of a thin publisher, 20 nodes, 110 blocks, seeds 2 to 5 | 19 in each | 0 in each; the worst lag is 145 to 176 s |
| Ten nodes whose paths carry 1 Mbit/s, 60 blocks, one seed | 2 | 0; the worst lag is 34 s |
| World 9176 on 70 nodes, three takes | 9, 69, 69 | 19, 8, 8 |

World 9176 varies too much to show a gain or a loss. `tip-4000` on 300 nodes gives an equal report. A subscriber's backlog gets only what the stream leaves, so the rule is narrow:

- **Not where peaks exceed the link.** In world 9018 on 40 nodes the wider rule took the median lag from 15 s to 4 or 5 in some runs, and to 17 in another. On 80 nodes 79 were still not live.
  Never leaving the relay gave 3.8 s, and 18 of 40 not live in the last burst. So nodes that leave do harm the rest, but that world is not mended.
- **Not behind a possible bottleneck, nor without UDP.** In world 9176 such nodes lost ground in the relay, and one missed every block.
- **Not with a sole supplier.** The stream then starved the only path, and the head stood still. That guard, and giving up after 20 s without a block, came after the figures above.
- **Waiting 20 s in place of 8** left half of the network behind at the end of the outage's run.
- **Excusing only the old backlog, or staying while most peers are behind,** did little for world 9018.

Among drippers, `breadth.go` also took the gain from better peers for a gain from more, and kept five at work on 1 Mbit/s. It now drops those that the fastest makes needless.
The test's case then missed its 6 s in none of 40 seeds, against 2. That is weak evidence, and the worst took 5.9 s.
