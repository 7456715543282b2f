# B1760. Hostile peers and callers took a small node on full blocks past its memory bound

**Partly open.** With the least `--memory`, on many starved cores, hostile peers and callers together can take a node a few MiB past its bound.

Kind: lesser. Promise: P50.

## How it showed

It is `K27` of [the known ways to fail](../fates.md), found by reading. A developer (a model) ran `TestASiege` with full blocks after 1,000 to 2,000 smaller ones, so that the state filled its share. It broke P50.

These are peaks in MiB, of single runs on a real node with 32 shared cores.

| `--memory` | Bound | Before | After |
|---|---|---|---|
| 32 | 288 | 362 | 262 and 292 |
| 128 | 384 | 398 | not run |
| 256 | 512 | not run | 462 |

## Cause

The budgets added up to nearly all of the heap's limit, and two large users were in none of them. Cutting chunks of state for peers held 84 MB: three were cut at once, and a pool kept more of their readers, one for each thread. The relay's segments held 30 MB.

## Fix

The sum now counts both, and three things make room for them:

- A node below 512 MiB cuts one chunk at a time, and no large reader is pooled. The second change alone still gave 359 MiB.
- A small node's peers get less than the 96 MiB that every node gave them.
- A larger node's state gives up as much as 80 MiB.

The smaller budget also cut each peer's reserve to 72 KiB, so twelve slow peers held a distant one below the chain's rate. A tester (a model) of the fix found that (`t-fixa/04`). A small node now shares its reserves among fewer peers.

## Tests

`node.TestTheBudgetsTogetherFitUnderTheLimitOnTheHeap` counts the two, and `statedb.TestNoReaderOfAChunkIsKept` holds the pool. Both were seen to fail without their fixes.
`e2e.TestASmallNodeOnFullBlocksStaysWithinItsMemoryAmongHostilePeersAndCallers` is a short siege, which took 333 MiB without the fix, and 250 to 291 with it. Its check of the bound may fail, and that of 40 MiB more must hold, which CI at first did not enforce ([B1802](B1802-marked-subtest-hides-a-bound.md)).
`serve.TestTheSmallestNodesReserveCarriesFullBlocksToADistantPeer` was seen to fail with the smaller reserve.

A later try at what is left did not show it. With `GOMAXPROCS=32` on three cores, three runs of that siege took 265 to 270 MiB of 288. So no lower limit on the heap could be judged, and none was set.

## Cost

Below 512 MiB a node downloads more slowly on a very fast link, serves states more slowly, and is crowded by fewer hostile peers than [B140](B140-room-for-answers.md) and [B141](B141-asked-crowd.md) say. At the default the state has 500 MiB, and not 580.
