# B907. Beside a very long dead branch, a node with a small `--memory` went over its bound

## How it showed

Found by a tester of [B701](B701-dead-branch-in-the-tree.md), with real processes. A node with `--memory 64MiB` followed a branch for 270,000 blocks or more in a stall of finality. A certificate ruled that out, and the node fetched the other.
It took up to 373 MiB, where P50 allows 320.

## Cause

The window of headers was at least 65,536 whatever the budget, and the tree may hold four windows besides the head's chain.

## Fix

Below 256 MiB the window has one header for each 4 KiB of `--memory`, and at least 32,768 (`windowHeaders` in package `node`). That bounds every crowd, whether it is of dead headers or of living ones.

## Tests

`node.TestAFullTreeOfHeadersFitsInASmallBudget` holds only the arithmetic, and fails with the former window. The tester's cases were run again with real processes, once each. These are the peaks in MiB:

| Dead and living blocks | Not restarted, before | Now | Restarted, before | Now |
|---|---|---|---|---|
| 400,000 and 300,000 | 373 | 297 | 334 | 291 |
| 270,000 and 280,000 | 340 | 294 | 312 | 287 |

No other budget was measured.

## Cost

Such a node fetches headers half as far ahead of its head, and gathers a long rival on disk sooner. The effect on the time of a catch-up was not measured.

## Review

A tester who did not write the fix read it, and did not repeat the table or run the test without the fix. A node with `--memory 64MiB` and 66,201 blocks above finality was shown a rival of 140,000 that wins only by its last block. It took at most 278 MiB in four runs, of which one got to the end.

**That rival is fetched very slowly, with a core busy.** On three shared cores three of seven nodes moved to it, after about 185 to 215 s. The others were stopped sooner, after 50 to 200 s. Each refused queries meanwhile, and those whose logs were read received about 1.5 kB/s. It was the same with the default budget, and before this fix and B905's.
For each payload, `liveness.awaited` walks down from the rival's tip, one parent at a time. Both stacks that were taken were there.

## Since then

This fix has been replaced by [a folded tree](../folded-headers.md), with a share of `--memory` ([B931](B931-headers-beside-a-crowd.md)).
