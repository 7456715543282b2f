# Where the slowest deliveries lose their time

**Decision.** An uplink that has queued is probed gently. A downlink's estimate falls by steps. A thin publisher keeps its roots near, a rebuilt stripe is offered late,
and the toll on imports follows the link that a site shares. They take 8% off p99 in the worlds on which they were made and 3% in others, which is far from the target.

All figures are simulated, one run each. Worlds from 9000 were used for tuning. Those from 7000 were only run to confirm, apart from 7020 and 7068, which were traced afterwards.

## The problem

With [more spare stripes](tails.md) most light chains were close to par. What remained was mostly blocks of 50 KB and more, at 1.1 to 1.7 times the limit.
In 18 such worlds we logged every sending and arrival of a chunk. For the slowest pairs we followed the chunk that completed the block back to the publisher,
and divided its time among flight, queues, credit, repeats and pulls.

| Seen | The wrong assumption | Now |
|---|---|---|
| In world 9136 a site of 65 nodes behind 49 Mbit/s had a p99 of 4,721 ms | That the queue for a node's own downlink stands for that of a link which its site shares | The toll on imports follows how late far parents are, if the whole site is late too: 462 ms |
| In worlds 9012 and 9148 the publisher knew its rate to a few percent, and sent at 1.4 to 1.5 times that. Most chunks of a large block lost their last pieces | That a probe ends by measuring the link. A queue of under 25 ms overflows first, and a link that is never found full is doubted, and probed harder | A probe ends when it has built a queue. For a minute the next ones are 5% above the estimate, unless a burst of 400 ms meets no queue |
| In world 9013 downlinks of 64 Mbit/s were lowered to between 2% and half of that, and chunks then waited for credit | That what most parents suffer at once is the downlink. They all get a block at once, and so fill their own uplinks at once | The queue must reach 0.7 of the target delay, and one verdict halves the estimate at most |
| In world 9026 stripes with far roots came too late for most nodes | That a far root serves its region. That holds with 64 roots, but of 38 every node needs nearly all | With under 48 roots, all of a root's round trip counts against it |
| Whole sites had 27 chunks on time, and then waited for a pull | That a stripe which a neighbour rebuilds is a spare. It is late exactly when the others are | It is offered 40 ms late, so stripes with trees of their own win |

## Steps

The figure is the geometric mean, over twelve worlds, of p99 over the limit of 1.15 times par and 75 ms. About 0.02 is noise. Each row includes those above it.

| | Figure |
|---|---|
| Near roots, and pulls that name the stripes which a peer offers early | 1.25 |
| Gentle probes | 1.20 |
| A downlink's queue must reach 70 ms, in rounds without tunnels | 1.19 |
| Rebuilt stripes 40 ms late, and a further pull from a far parent | 1.20 |
| The 70 ms in all rounds, and verdicts that halve at most | 1.15 |

On an earlier build, near roots alone took the figure from 1.30 to 1.22, and world 9012 from 561 to 361 ms. Late rebuilt stripes alone took six worlds from 1.14 to 1.08, five of them with thin publishers;
over all twelve, and together with the further pull, they showed nothing. So that is the least certain of the rules. The two changes to pulls were not kept.

On 15 light worlds from seed 7000, with blocks of 30 KB and more, the figure went from 1.08 to 1.05, and 10 were close in place of 9. Most of them had been close already, and did not move.

On the reference network with 300 nodes, p99 on three seeds went from 335, 335 and 337 ms to 342, 335 and 338. The first came back to 336 without near roots, which are also chosen while a wide uplink is still a guess.
Streamed, it was 159 ms against 157. `thin-link` gave 1,394 ms over all nodes against 1,388, and `cross-traffic` 779 against 770.

## What failed

None of these is in the history, since none ever ran outside an experiment.

| Tried | Result |
|---|---|
| A target delay of 400 ms on the downlink | 1.48 against 1.45 |
| 40 stripes for large blocks too | 1.46 against 1.45, at 0.15 more copies |
| Pulling after a fifth of the margin | 1.47 against 1.45. Two thin publishers gained, and thin downlinks lost |
| Pulls that name the stripes which a peer offers early | 1.29 against 1.29 |
| A further pull from a far parent | 3% on six worlds, and nothing once rebuilt stripes were offered late |
| Sending the spare roots' chunks after those of all the block's segments | Worse by a tenth in worlds 9012 and 9100 |
| Near roots only after the first 12 s | 340 ms on that seed of the reference network, and world 7046 went from 240 to 272 |
| Sending 2 s more to a child whose reports are stuck in its own uplink | A third off world 7020, and 0 to 12% off five others. None changed its grade, and it loosens the bound on sending to a silent peer |

Both rates of every link from an oracle gave 1.29 against 1.45, so better estimates can give little more than they now have.

## Wrong guesses

- **That a thin publisher's tail was its queue.** It was its losses, and they were its own doing.
- **That the publisher's share of a root's downlink could simply stay.** It outlived following, and a node that was fetching over a narrow path got half as far.
