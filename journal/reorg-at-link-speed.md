# A reorg at the speed of the link

A reorg of 20 full blocks took 5.5 s, and 10.6 s on 480 nodes if 30% were Sybils that turned. The 21 blocks take 3.9 s on the thinnest common link, of 50 Mbit/s.
All figures are simulated. The slowest nodes were traced four times a second.

## Where the time went

- **The link was full, and a fifth of it was waste.** The slowest node got 740 chunks that it did not need. The three spare stripes explain 270. The rest came from moves: the old parent and the new one both send a round trip's worth of the backlog.
- **Then it was idle, with 29 to 31 chunks of 20 segments.** More than three stripes were late. Each chunk that dripped in renewed the pause for which pulls wait, and pulls took only the four oldest segments in a round trip.
- **One old segment could stay behind** while all later ones came, since a busy downlink forbids pulls. After 4 s its block was fetched by hash, and for that the transport took two fifths from every parent.
- **Leeches spent their saved credit together,** and queued 8 s at thin uplinks.
- **A segment that was late for everyone used up its peers.** Each had answered late, and could not be asked again for 3 s. That showed [at a failover](sending-ahead.md#the-failover).

## What each rule gains

Cells are seconds until the last node is on the new chain, on 150 or 160 nodes and seeds 1 to 3. Each row has the rules above it.

| | A reorg | With Sybils that turn |
|---|---|---|
| As it was | 5.5 (seed 1) | 7.3, 7.2, 7.6 |
| Decline pulls while 250 ms wait at the uplink | 5.7, 5.5, 5.7 | |
| Move only failed stripes while a backlog fills the downlink | 4.8, 5.9, 5.1 | |
| Then pull all that is left together | 4.8, 5.3, 4.9 | 6.3, 7.3, 6.5 |
| Keep to 33 stripes meanwhile | 4.6, 5.7, 4.7 | 6.4, 6.6, 6.4 |
| Pull a segment that eight later ones have passed | 5.1 (seed 2) | |
| *The sweep of what is left, with moves as they were* | 5.3, 5.7, 5.6 | |
| *The fourth row, but answering the pulls of peers that supply* | | 6.7, 6.9, 7.0, and twice the median lag |

Stopping the moves had been [tried alone](backlog.md), and so had the sweep, and each was dropped. The first saves the bytes and leaves stragglers, and the second only cures stragglers.
A node counts its downlink as full only if chunks that it needs take half of it, so parents cannot keep their stripes by claiming to be held back.

## With all the rules

On 480 nodes a reorg takes 4.6, 4.7 and 4.7 s (seeds 71 to 73), where seed 71 took 5.9. **With Sybils it takes 8.1, 8.8 and 8.2 s (seeds 71 to 73), and misses the limit of 8.** It took 8.8 on seed 71 before. On 160 nodes it takes 6.4, 6.4 and 6.5.

In a traced run of 8.1 s, 99% of the nodes needed under 7. The last two got next to nothing for the first second, while they replaced their parents, and then needed their link for the branch and three newer blocks.
One then held 30 chunks of every segment on a full downlink. It had 33 stripes, three of them dead, and no segment was completed that could have passed another.

**Worlds and attacks.** Twelve fresh worlds with runs or clumps of blocks, from seed 7720000, were cut to 70 nodes. They ran with the old rules, with those and their chances drawn again, and with the new rules but for asking again.
By p99, the new rules were within a tenth of one of the two old runs in ten worlds. They were better in one, and worse in one: 1.3 s against 1.0 and 0.7. With asking again that world gave 0.9 and 0.6, and four others that were run again hardly moved.
So the worlds show no gain and no loss. Nor did `drip-leech`, `modest-leech` and `feigned-queue`, on 90 nodes and one seed.

## Silent stripes on a full downlink

Late nodes of a betrayal had up to ten stripes of 33 that brought nothing for four seconds. The others filled the link, so no move was allowed, and a tail of 1.5 s at half the link's rate followed.
Moving a silent stripe brings no chunk twice, so that is now allowed. Cells are the mean of the slowest tenth of 112 honest nodes, in seconds, on seeds 71 to 73.

| | |
|---|---|
| Before | 6.12, 6.19, 6.22 |
| **Silent stripes may move** | 5.74, 5.80, 5.85 |
| *Their share of the downlink goes to the other parents,* alone; with the moves | 5.91, 6.28, 6.19; 5.71, 5.73, 5.91 |
| *Both, and pulls whenever needed chunks take under 70% of the link* | 5.67, 6.09, 6.30, and one node 9.6 |
| *The moves, made sooner by a penalty on silence* | 5.88, 5.88, 6.10 |

On 480 nodes, with that rule, the last node needed 7.6, 8.04 and 7.2 s, where it had needed 8.1, 8.8 and 8.2. With the rules below too, fresh seeds 74 and 75 gave 7.9 and 7.0, and a reorg without Sybils 4.7.

## On 29 chunks of 32, with an idle downlink

When a third of 100 nodes were killed at the peak (`fast-restart`), the worst pair of the others was 0.89, 0.57 and 1.37 s. In the last, a node's pulls and its new parents brought the same 330 chunks in half a second.
That overdrew its budget for pulls, which is a twentieth of its thinner direction. So for 1.2 s it held 29 to 31 chunks of up to 46 segments, on a downlink that was two thirds idle, and could not ask.

The budget for chunks that come twice now saves up 8 s, not 2. Its rate is the same. The three seeds then gave 0.54, 0.56 and 0.75 s, and a betrayal did not change. Over seeds 3 to 8, the worst pair of any node was 0.58 to 0.79 s.
`false-imports` had late nodes on three seeds of eight, and on five before. Tripled, so that its site is overloaded, it collapsed in four draws of four, and in three before. `drip-leech` and `feigned-queue` did not move, and `thin-roots` went from 2.1 s to 2.4 (90 nodes, one draw).
The requests themselves keep their 2 s, as they take the node's own uplink: with 8 s for both, a node on 1 Mbit/s asked 448 times in 10 s, where a test allows 350.

## One block every 138 ms

A real node on 100 Mbit/s got a reorg's blocks every 138 ms, where its link needs 100. Its neighbours and the publisher had the same links. With 55 of them, the simulator blamed parents with 50 to 60 stripes, which worked through queues of 2 s.

The real run had 12 (`reorg-even-links`), and there **the publisher is the cause.** It deals all 64 stripes of a segment before the next, which is two copies, so every node takes in 53 Mbit/s in lockstep.
Now, while its uplink has 250 ms waiting, the stripes beyond 38 go last. Cells are the median node's seconds on seeds 1 to 3.

| | |
|---|---|
| Before | 3.77, 3.84, 3.75 |
| **38 stripes first** | 3.22, 2.96, 3.03 |
| *35 first,* which leaves less for roots that swallow | 2.97, 2.94, 2.95 |
| *38, and the rest not sent at all* | 3.10, 3.00, 3.46 |
| The publisher on 1 Gbit/s, with or without the rule | 2.26, 2.21, 2.18 |

**That misses 2.6 s,** and it was not run on real processes. The publisher's 38 stripes take 2.3 s. Downlinks are now full, but a quarter of what comes is surplus: a node that subscribes to a late stripe pulls, and then gets the rebuilt chunk too.
