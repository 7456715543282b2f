# B931. A full tree of headers does not fit beside a crowd of peers and callers

**Partly open.** Tens of long signed branches side by side take headers past their share of memory, and a thousand can take a node past its bound.

Kind: lesser. Promise: P50, P54, P77.

The tree fits its share beside a few long rivals, but not beside tens of signed branches at the same heights. No stranger can cause that.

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

The tree now has a share of `--memory`, and is [folded](../folded-headers.md) to fit it. All but 4 MiB of that come out of the state's share.

An earlier attempt failed. It made room by cutting the least budget for peers from 96 MiB to 32, and that of each port's calls from 24 to 12. The third row still took 303 MiB.
Eight tests of `p2p` then failed, in which an honest peer behind a crowd must get its answers through. Lending the same memory only while the tree is full would do that in a stall.
The least window of headers was not lowered: a rival that does not fit is fetched very slowly ([B907](B907-headers-in-a-small-budget.md#review)).

A later attempt at the second cause failed too. With neither the pages next to finality nor the one being filled held in memory, the 80 branches below still took 17.4 MiB, since any change to a page reads all of it.
A fix must read a page in part. But finality deletes rivals only as it finds them in memory, and a branch that has lost must be found again if the head is ruled out. That was not built.

A third attempt made the pages smaller. With 64 heights in place of 512 the 80 branches took 10.2 MiB, and with 16 they took 7.1, which passes the test. But 1,000 branches of 40 blocks then took 33.8 MiB.
So that only moves the limit, and has every small node read 32 times as many pages. It was not kept.

## Tests

`node.TestTheBudgetsTogetherFitUnderTheLimitOnTheHeap` now counts the headers. `stages.TestTheHeadersOfLongRivalChainsFitTheirBudget` measures them: 6.4 MiB of 8.
The outside check's `many-rivals` is the third row with the crowd of `crowds`, and not the harder one. It took 143 MiB before the crowd, and 183 and 196 with it, in two runs. CI runs it with branches of 2,048 blocks. The last row was not run again.

A page that is in use holds every branch, so the second cause remains. In `stages.TestTheHeadersOfManyRivalsInOnePageFitTheirBudget`, which is expected to fail, 80 branches of 500 blocks take 22 MiB of 8.
By that rate, the last row's blocks in a thousand such branches would still take a node past its bound.

## Cost

The state has 580 MiB of the default budget, where it had 640. A small node fetches headers less far ahead: 6,500 with 32 MiB, where it was 32,768.
