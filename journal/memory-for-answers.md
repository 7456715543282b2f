# Memory for answers, to peers and from them

**Decision.** Peers whose answers are arriving take turns in one multilevel feedback queue, in place of three queues with two sets of rules.
Answers that the node sends keep their pool and reserves.

## The problem

The aim was to reserve memory once, before the work, and never to take it back, and so to close [B140](bugs/B140-room-for-answers.md) and [B141](bugs/B141-asked-crowd.md).

Three things stand against that. An answer has up to 1 MiB, and cannot be checked until it is whole. A node has up to 400 peers, and at the default `--memory` 64 MiB for answers to them and 48 for theirs.
And promise 83 lets a peer take a quarter of an hour over one. So any memory that is promised for good can be taken by a crowd, for that long, at next to no cost.

## Answers from peers

If room for an answer were reserved when it is asked for, 32 liars that drip would hold all of it, and a peer that needs a second would wait a quarter of an hour for each 32 ahead of it. That was not built.
So a reservation must end, and the question is only after how long.

There were turns of 4 s, of 16 s, and of 5 to 40 minutes. Each was added for the peer that the last had missed, and one that needed 30 s still waited for hours.

Now there are five lengths from 4 s to 20 minutes, under one rule (`p2p/memory_turns.go`). The node times every answer, also one that it has thrown away, and queues its sender for the first length that would have held it.
The lengths share the room equally, and one that has few peers leaves its part to the rest. Each verified MiB buys another turn.

| A peer needs for a block | Wait among 100 liars | Least that any rule could give | Before |
|---|---:|---:|---:|
| 2 s | 82 s | 6 s | under 3 minutes |
| 10 s | 5 minutes | 28 s | under 10 minutes |
| 30 s | 16 minutes | 83 s | up to 4 hours |

The first column is from `p2p.TestAPeerWaitsInProportionToTheTimeThatItNeeds`: the least budget alone, on a simulated clock, with liars that come first, keep every length busy, and are always in the honest peer's queue.
The second is 100 times its time over the 36 answers that fit, since nothing else tells it from the rest. The last gives the limits of the older tests, and a calculation.
No whole node was attacked.

**The cost** falls on the very slowest. One that needs a quarter of an hour can wait for seven hours by calculation, if liars keep the other four lengths busy, where it was five and a half.

**What failed.**

- Moving down one level for each turn that was too short, as schedulers do. The waits were 84 s, 6 minutes and 24, and the peer sent an answer in vain at each level.
- Joining the back of the new level after a lost answer. A peer that had never had a turn then waited behind those that just had.

**Not built.** One queue by virtual finishing time would use all the room for any length. But liars can arrange for their longest turns to fall due together, and a quick peer then waits for one of those.

## Answers to peers

These are already reserved before they are read, and never taken back. That is the cause of B140: what has been sent is held until it is acknowledged, and a distant peer needs more than an equal share.
At 600 ms, full blocks need over 512 KiB, so 400 peers would need over 200 MiB.

Two other ways to share the 64 MiB were built, in the commits "Try lending half of the pool as second reserves" and "Try equal reserves for answers, with no pool".
The figures are full blocks, with the stand-in for the transport in `serve/distant_test.go`, which has no chance in it.

| | Pool and reserves (kept) | Half of the pool doubles reserves | No pool |
|---|---:|---:|---:|
| At 600 ms, while the chain grows by 30: beside 60 that never read | 42 | 42 | 30 |
| beside 60 that read and then stop | 18 | 29 | 30 |
| beside 120 such | 18 | 18 | 30 |
| beside 250 such | 10 | 10 | 18 |
| At 100 ms, in 8 s: 10 honest peers of 100 Mbit/s | 976 | 814 | 280 |
| 20 of 50 Mbit/s | 953 | 696 | 500 |
| 80 of 12 Mbit/s | 776 | 878 | 880 |

Neither outruns the chain under the attack, and both slow the common case. So B140 stays open, and has no fix of this kind.
What is left to try is a transport that forgets what it has sent, and has the server read it again if it is lost. That would still not cover a client that uses QUIC's own streams.
