# B1760. Hostile peers and callers took a small node on full blocks past its memory bound

## How it showed

It is `K27` of [the known ways to fail](../fates.md), found by reading. A developer (a model) ran `TestASiege` on 1,000 to 1,200 full blocks, so that the state filled its share. It broke P50.

These are peaks in MiB, of one run each on a real node with 32 shared cores.

| `--memory` | Bound | Before | After |
|---|---|---|---|
| 32 | 288 | 362 | 262 |
| 128 | 384 | 398 | not run |
| 256 | 512 | not run | 462 |

## Cause

The budgets added up to nearly all of the heap's limit, and two large users were in none of them. Cutting chunks of state for peers held 84 MB: three were cut at once, and a pool kept more of their readers, one for each thread. The relay's segments held 30 MB.

## Fix

The sum now counts both, and three things make room for them:

- A node below 512 MiB cuts one chunk at a time, and no large reader is pooled. The second change alone still gave 359 MiB.
- A small node's peers get less than the 96 MiB that every node gave them.
- A larger node's state gives up as much as 80 MiB.

## Tests

`node.TestTheBudgetsTogetherFitUnderTheLimitOnTheHeap` counts the two, and `statedb.TestNoReaderOfAChunkIsKept` holds the pool. Both were seen to fail without their fixes.
`e2e.TestASmallNodeOnFullBlocksStaysWithinItsMemoryAmongHostilePeersAndCallers` is a short siege.

## Cost

Below 512 MiB a node downloads more slowly on a very fast link, serves states more slowly, and is crowded by fewer hostile peers than [B140](B140-room-for-answers.md) and [B141](B141-asked-crowd.md) say. At the default the state has 500 MiB, and not 580.
