# How a node learns its uplink

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Decision.** From receipts: a chunk that got through shows that the run handed over before it got through too.
The estimate follows a high floor among familiar peers, and falls only when the best of them was pressed.

## The problem

Nobody tells a node its rate, and the downlink is no guide: a home link is 50 down and 15 up. The rate sets the
price that a node puts on its offers, how much it grants, and how fast it hands chunks to the transport. Too high,
and its queue overflows; too low, and it throttles itself, which at the source throttles everyone.

## What was tried

Simulated, seed 1, 600 nodes unless said. Estimates are the 10th, 50th and 90th percentile in Mbit/s.

| Estimator | 50 | 100 | 1,000 | What happened |
|---|---|---|---|---|
| Floor over runs, taken 700 ms after the block (1,000 nodes) | 8, 28, 40 | 59, 82, 91 | 184, 410, 985 | 15 blocks to settle. With all links at 50 the source never left its first guess: p99 595 ms |
| The same, less the delay of an idle link, and probing at 4 times | 10, 42, 67 | 81, 136, 309 | 187, 501, 1267 | Overshoots. With all links at 50: 1.74 copies |
| Floor over runs, taken when the next block begins | 21, 33, 42 | 58, 79, 87 | 261, 530, 1204 | 5 blocks to settle. With all links at 50: p99 445 ms |
| Count only chunks whose own receipts are timely | 23, 35, 44 | 58, 81, 88 | 252, 520, 1016 | Sound, and fatal: Sybils that report late took the source to 2 Mbit/s, and p99 to 9.8 s |
| Leave out chunks that waited behind another on their connection | 40, 46, 50 | 70, 83, 89 | 210, 427, 652 | p99 357 → 382 ms, and did not cure what it was for |
| **Floor over runs, familiar peers, receipts that precede their chunk discarded** | 38, 45, 50 | 68, 84, 89 | 208, 462, 875 | Kept |

Without any pacing, p99 was 361 against about 365 ms on the reference network, and 562 against 526 with all links at
50 Mbit/s (both with the second estimator). Pacing stays for the second figure, and because a queue that is ours can be
ordered by standing and emptied when a peer is done.

## Wrong guesses

- The source's estimate was stuck, and we blamed the estimator and wrote a second one. It was only asking too soon:
  its slow children had not sent their receipts yet.
- A unit test showed 10 Mbit/s measured as 293, and we made the estimator sound, and so attackable, for nothing.
  The test built its blocks with a format width that Go caps at a million, so they were a few bytes long.
- A source on 100 Mbit/s believed in 414. We blamed chunks held back by congestion windows. In fact a sixth of its
  round trips had been measured under load, up to 45 ms too long, and that was subtracted from each receipt. Young
  connections are now measured more often. With that and a budget that follows the rate, its network's p99 went
  from 866 to between 600 and 730 ms (200 nodes).
- In networks of 8 to 32 nodes a gigabit source believed in 40 Mbit/s, in real processes too (24 nodes, seed 2: p99 811 ms).
  Everyone had dialled it first, so only two peers were familiar, and they measured their own paths. A source with fewer
  than 8 then heard strangers as well, and [now any source does](relay-publisher.md). Simulated p99 on four seeds: 12 nodes, 504 to 912 ms → 421 to 493; 32 nodes, 385 to 1,126 →
  335 to 385; 24 nodes at 1% loss, about 2,000 → 900. `scenarios/tip-24.yaml` holds it.

## What is left

Since chunks went into datagrams, [lost bytes correct the estimate](chunks-in-datagrams.md#congestion), and 20 Mbit/s is measured as 19 to 21. Before that:

Thin uplinks are overrated by a tenth to a half, since the estimate starts at 50 Mbit/s and falls only when pressed. With all links at 20 Mbit/s (200 nodes),
none of these moved p99 beyond the spread between seeds: the least round trip ever in place of the recent one, leaving out chunks that came out of turn,
shorter or gentler probing, and falling on a standing queue.

Gigabit nodes underrate themselves by half, because their peers' downlinks hide the rest. It costs little, since
congestion windows limit them first. Several familiar peers that report early can talk an estimate up, and then
overload that node's uplink; its children see the lateness and leave.
