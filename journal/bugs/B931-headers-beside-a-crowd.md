# B931. A full tree of headers does not fit beside a crowd of peers and callers

**Open.**

## How it showed

Found by adding up the budgets for [B930](B930-crowds-beyond-the-bound.md). A full tree of headers takes about 153 MiB in the smallest node and 262 at the default, which is more than the other budgets leave under the limit on the heap.
A real node with `--memory 32MiB` was built to hold 153 MiB of ballast in their place. Under the outside check's `crowds` it took 322 MiB, where P50 allows 288.

It was then run with real ones, once for each row. A node with `--memory 32MiB` had 66,000 blocks above finality, and was handed 32 rival branches on `--submit`. A header took about 450 bytes, so a full tree is about 100 MiB.
The harder crowd adds unfinished uploads, callers of `--metrics`, more peers, and 20 MiB of ballast in the place of the state.

| Rival blocks | Load | Most resident MiB, of 288 |
|---|---|---|
| none | the harder crowd | 269 |
| 131,072 | that of `crowds` | 263 |
| 163,840, a full tree | the harder crowd | **380** |
| 480,000 | none | **316** |

## Cause

The headers have a limit of their own ([B907](B907-headers-in-a-small-budget.md)), and take nothing from another budget as they grow.
Nor is that limit strict. A header that extends an attached one below the horizon is always kept, so that no flood can stall the node. So many rival branches pass it, as in the last row.
Strangers cannot fill the tree. That takes hundreds of thousands of signed headers above finality, as in a stall of days with a rival branch. At the default, the state must by calculation be large as well.

## Fix

One attempt failed, and was left out. It made room by cutting the least budget for peers from 96 MiB to 32, and that of each port's calls from 24 to 12. The third row still took 303 MiB.
Eight tests of `p2p` then failed, in which an honest peer behind a crowd must get its answers through. Lending the same memory only while the tree is full would do that in a stall.
The least window of headers was not lowered: a rival that does not fit is fetched very slowly ([B907](B907-headers-in-a-small-budget.md#review)).
The tree could take its memory from the state's pages, which would do for a large node. A small one would have to keep rivals on disk sooner.

## Tests

`node.TestBugAFullTreeOfHeadersDoesNotFitBesideTheBudgets` is expected to fail. It holds only the arithmetic.

## Cost

None.
