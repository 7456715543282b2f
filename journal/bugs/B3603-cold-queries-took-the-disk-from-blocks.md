# B3603. One address's cold queries took the disk from blocks and from other callers

**Fixed.** Twelve reads for each worker may still wait for the disk in a burst, but only two on average.

## How it showed

A model that tested [lending](../cold-queries.md#lending-the-worker) found it before any release. One address kept 200 queries of eight unknown keys under way, on a real node with a cold state of 0.9 GB.
Its cgroup allowed 12,000 reads a second, and a full block came each second. Each column is one run of 12 blocks, on eight cores of a busy machine.

| Medians, ms | Without lending | With it | Fixed |
|---|---|---|---|
| A block, from its last byte until it is answerable; 295 to 298 without the flood | 293 | 675 | 380 |
| Another address's query | 1 | 83 | 5 |

The flood got 8,200 keys a second in all three. The cgroup hands out reads ten times a second, so the p99 of a query was 88 to 100 ms in all.

## Cause

The fair queue shares out workers, and a disk serves whoever has most reads in its queue. Lending let ordinary queries keep 91 there in place of seven.

## Fix

The limit is on all callers together, since one for each address would fail against a dozen addresses, and would hold back a proxy. A flood still delays a block by about a third.

## Test

`TestAFloodOfColdQueriesKeepsTheDisksQueueShortAndLeavesRoomForABurstAfterIt`.
