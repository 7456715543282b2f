# Tuning the relay

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Finding.** On the reference network p99 barely moves with any constant, because it is the time of the slowest
downlink. What the constants decide is the median, the copies, and whether odd networks stay stable.

All figures are simulated, with bare relays on the real peer set and 28 ms added for saving and the state root; 600
nodes, 12 blocks, seed 1. Runs differ by about 5 ms at p99 and 15 at p50 from any small change, so read only more.

## With the first cost of a hop (between 394bb62 and b456ad4)

These ran with the uplink estimator that overshot, hence the copies.

| Change | p50 | p99 | Copies |
|---|---|---|---|
| None: 70 stripes | 247 | 367 | 1.255 |
| 66 / 74 stripes | 260 / 249 | 362 / 370 | 1.254 / 1.303 |
| 10 moves a round, not 5 | 243 | 368 | 1.249 |
| Toll on the parent's queue halved / doubled | 260 / 250 | 368 / 363 | 1.278 / 1.267 |
| Toll on a crowded connection 0.5 / 1.2 | 247 / 257 | 367 / 363 | 1.255 / 1.273 |
| Slack before a chunk is overdue 50 ms, not 30 | 256 | 364 | 1.233 |

## With the calibrated cost of a hop (from 3722c19)

| Change | p50 | p99 | Copies |
|---|---|---|---|
| 69 stripes | 283 | 400 | 1.204 |
| 72 stripes, and then: | 267 | 382 | 1.236 |
| toll on a crowded connection 0.5 | 242 | 375 | 1.239 |
| 8 moves a round | 282 | 389 | 1.235 |
| more loyalty to stripes with readers | 277 | 395 | 1.234 |
| source grants 400, not 320 | 280 | 382 | 1.233 |
| Fewer spare stripes where the downlink queues (69, and 65 there) | 287 | 392 | 1.206 |

We took 71 stripes and a toll of 0.6. On 400 nodes, freezing all moves after 22 blocks changed p99 by nothing (379),
and making it harder to swap one stripe for another raised it to 395: the endless small moves do no harm.

## Grace: hasty pulls feed on themselves

With a fixed slack, a network whose delays vary pulls chunks that were about to come, which adds load, which adds
delay. So a node waits longer after a block in which its pulls were wasted.

| Network | Fixed slack: p99, copies | With grace |
|---|---|---|
| All links 50 Mbit/s | 431, 1.367 | 445, 1.228 |
| 1% loss | 436, 1.361 | 511, 1.224 |

It is a trade of lag for copies. Grace now grows only beyond 74 chunks in all, which lies between the two.

## Herding

With all links at 50 Mbit/s and the queue toll doubled, every node fled its parents at once, for parents that had
looked idle: 69 moves a node and block, and p99 661 ms against 445. Moves were unlimited whenever they gained 100 ms.
Now that needs a parent that has actually failed, so prices alone move at most five stripes a round.

## Moving without measuring

In `tip-bursty` the p99 of small blocks was anywhere from 198 to 264 ms. Block by block it was 160 until the first full blocks, and then crept up. Small blocks teach no times, but the
planner went on making five moves a round, on the guesses that its own earlier moves had left. It now moves for gain only after a measurement: 158 and 163 ms, against 199 and 214 (600 nodes, two seeds).

With chunks in datagrams we tried the constants again (800 to 1,200 nodes, two seeds). Half or nearly twice the tolls, 69 or 74 stripes, a third more grants at the source, and a source that knows its true rate
all left p99 within 5 ms. With 69 stripes copies are 1.19 in place of 1.22; we kept the spares for crashes and attacks.

## Other networks

Whole nodes, 200 of them, 15 or more blocks after 30 s, seed 1, at about 3e2bbf9, unless marked later.

| Network | p50 | p99 | Copies |
|---|---|---|---|
| Full blocks every second | 240 | 350 | 1.22 |
| 256 KB every 500 ms | 103 | 180 | 1.35 |
| 30% of nodes on TCP | 268 | 390 | 1.21 |
| Queues of 15 ms | 250 | 395 | 1.20 |
| 2% loss in bursts of 4, 20 ms of jitter | 415 | 573 | 1.23 |
| All links 20 Mbit/s (3722c19) | 827 | 1,030 | 1.34 |
| The sequencer moves to Tokyo, counting the blocks that follow | 369 | 960 | 1.34 |

The relay is not graceful when links cannot carry the chain at all. With 3 Mbit/s left of 50 for 15 s, almost nothing
completes, since several blocks share each link. It is back at 630 ms 13 s after the links clear.

## Chunk size, and which neighbours

700 bare relays, 12 blocks, seeds 1 and 2, at 04a6a96 with only the named constants changed, and the counts of stripes
scaled with them.

| Variant | p99, ms | Copies | |
|---|---|---|---|
| 64 of 128, 16 KiB | 388, 390 | 1.22 | kept |
| 32 of 64, 32 KiB | 423, 435 | 1.23 | |
| 80 of 128, 13 KB | 377, 377 | 1.23 | |
| 88 of 128 | 374, 374 | 1.22 | |
| 80 of 256 | 376, 380 | 1.24 | 176 parity chunks to compute, not 64 |
| 128 of 256, 8 KiB | 374, 373 | 1.23 | decoding took 8.0 ms against 3.0 on one busy machine, which this run does not charge |
| 20 near slots, not 12 | 390, 394 | 1.24 | |
| 24 random slots, not 16 | 386, 381 | 1.23 | |
| Near slots hold only gigabit nodes, by an oracle | 381, 386 | 1.22 | |

QUIC sends ten packets at once and paces the rest, so a chunk of ten packets or fewer saves a wait at every hop. 80 of
128 is the cheap way to get that, and we nearly took it. But it needs 80 different chunks to get past the source's hostile
peers: with whole nodes under `sybil-30` (400 nodes, seeds 1 to 3, 88c0467) p99 went from 549, 474, 461 to 560, 544, 503 ms.
It also makes a quarter more messages for a node that is at its CPU budget. We kept 64: 12 ms better in peace is not worth
40 worse in war.

We had guessed that choosing wide neighbours was the largest gain left, since late chunks come mostly from 50 Mbit/s
parents. The oracle says 5 ms, so it was not built.
