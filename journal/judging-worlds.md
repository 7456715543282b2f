# A stricter judge of random worlds

The old judge allowed any node 6 s whatever its link, looked only at the last minute, and forbade refusals that promise 3 orders.
[The new one](../docs/lab.md#random-worlds) holds each block to that node's own par, for the whole run. It was changed once, at `62e90da9`, before the relay was, and [reviewed](review-of-changed-tests.md).

Every figure is simulated, from one run of each world.

## The release under both judges

The relay of `d759740e` ran seeds 910000 to 910059 as its own generator drew them, and both judges read each record.

| Judge | Failed, of 60 |
|---|---|
| Old: p99, missing pairs and `lab/steady` | 12: 910004, 19, 24, 29, 39, 40, 44, 50, 53, 54, 55 and 56 |
| New | 18: those, and 910006, 21, 22, 27, 30 and 33, by one or two nodes each |

We had expected 11 and 14. Two of the six new failures are refusals alone. The generator's new margins redraw five of these seeds (21, 26, 44, 50 and 53), and the redrawn worlds were not run.

## The release and [the relay without modes](one-relay.md)

Seeds 930000 to 930029 had never been looked at. The newer build is `3273c6d4`, before 20 lines of dead code went. It also has proofs of freshness and promise 3's new timing, so not all of the gain is the relay's.

| Of 30 | `d759740e` | Newer |
|---|---|---|
| Failed | 8 | 6: 930006, 15, 20, 24, 25 and 29, which the release fails too |
| Within 1.5 × par + 100 ms, and not failed | 18 | 20 |
| Within 1.15 × par + 75 ms, and not failed | 12 | 15 |
| p99 over that last limit: the median world; the 90th percentile | 1.03; 2.46 | 0.97; 1.84 |

So the new relay stays: it gains in the bad worlds, such as 930029 (from never to 1,135 ms) and 930000 (from 2,186 to 941).
Five worlds got over a tenth slower, for reasons that were not traced: 930006, 9, 10, 11 and 17.

## The same on real processes

`tessel-lab run scenarios/tip-48.yaml --backend local --blocks 25 --warmup 30s` ran alternately on a quiet machine of 32 cores, with seeds 4601 to 4603. These are short trials on an empty state, and the lab called each short of CPU.

| | `d759740e` | `e1650504` |
|---|---|---|
| Tip lag p99, ms | 302, 279, 326 | 293, 267, 332 |
| Copies | 1.20 | 1.20 |
| A node's CPU a block, ms | 212, 177, 179 | 197, 183, 182 |
| The most resident, MB | 158, 145, 145 | 191, 189, 190 |

With seeds 4611 to 4613, the first version (`35fe53b`) had a p99 of 425, 353 and 341 ms, and `400f5d59` had 327, 324 and 326.

Proofs of freshness, the head's record and the new relay together cost no lag that this can see. The rise in memory is the relay's: it now keeps up to 32 MiB of older segments for neighbours that are behind (`spareWindowBytes`). On six real nodes the live heap was 22 to 31 MB against 11, and the collector lets that triple.
