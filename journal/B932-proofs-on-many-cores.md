# B932. On many cores, unread proofs take a node past its bound on memory

**Open.** It breaks P50 and P54. No answer is wrong.

## How it showed

Found by the outside check's `hostile-callers`, on real processes, when it was first run on 32 cores and not on a few. Two hundred callers asked for proofs of large values at an old block, and never read them.
A node with `--memory 256MiB` peaked at 495 to 573 MiB in five runs, three of them over the bound of 512. At `5635544c` it was 505 to 587 in four, so [B930](B930-crowds-beyond-the-bound.md) did not bring it in. On six cores it was 273.

## Cause

Not traced. Callers get a worker for each core but one, and what a worker holds or throws away while it reads the past is in no budget.

## Fix

None has been tried. Fewer workers for a small `--memory` may do.

## Tests

`e2e.TestBugUnreadProofsOnManyCoresPassTheBoundOnMemory` runs that scenario, and fails in some runs. Two tests inside one process did not show it.

## Cost

None.
