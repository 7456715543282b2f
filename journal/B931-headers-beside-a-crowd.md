# B931. A full tree of headers does not fit beside a crowd of peers and callers

**Open.**

## How it showed

Found by adding up the budgets for [B930](B930-crowds-beyond-the-bound.md). A full tree of headers takes about 153 MiB in the smallest node and 262 at the default, which is more than the other budgets leave under the limit on the heap.
A real node with `--memory 32MiB` was built to hold 153 MiB of ballast in their place. Under the outside check's `crowds` it took 322 MiB, where P50 allows 288. It was not run with real headers.

## Cause

The headers have a limit of their own ([B907](B907-headers-in-a-small-budget.md)), and take nothing from another budget as they grow.
Strangers cannot fill the tree. That takes hundreds of thousands of signed headers above finality, as in a stall of days with a rival branch. At the default, the state must by calculation be large as well.

## Fix

None was tried. The least window of headers and the least budget for peers each keep another promise, so neither can simply be lowered.
The tree could take its memory from the state's pages, which would do for a large node. A small one would have to keep rivals on disk sooner.

## Tests

`node.TestBugAFullTreeOfHeadersDoesNotFitBesideTheBudgets` is expected to fail. It holds only the arithmetic.

## Cost

None.
