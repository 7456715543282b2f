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
One then held 30 chunks of every segment on a full downlink. It had 33 stripes, three of them dead, and no segment was completed that could have passed another. Judging a silent stripe on a full downlink is the next thing to try.

**Worlds and attacks.** Twelve fresh worlds with runs or clumps of blocks, from seed 7720000, were cut to 70 nodes. They ran with the old rules, with those and their chances drawn again, and with the new rules but for asking again.
By p99, the new rules were within a tenth of one of the two old runs in ten worlds. They were better in one, and worse in one: 1.3 s against 1.0 and 0.7. With asking again that world gave 0.9 and 0.6, and four others that were run again hardly moved.
So the worlds show no gain and no loss. Nor did `drip-leech`, `modest-leech` and `feigned-queue`, on 90 nodes and one seed.

## One block every 138 ms

A real node on 100 Mbit/s got a reorg's blocks every 138 ms, where its link needs 100. Its 55 neighbours had the same links, so all uplinks together had no more room than the downlinks.
The simulator took the same 3.3 s on such a network, and 2.8 s with uplinks of 200 Mbit/s. The node's downlink was idle for the last half, while parents with 50 to 60 stripes worked through queues of 2 s.
That is no fault of the node. The limit of 2.6 s would need every uplink to be four fifths full of useful chunks from the first moment.
