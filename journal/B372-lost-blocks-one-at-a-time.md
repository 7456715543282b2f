# B372. A repair of the state met a run of lost blocks one at a time

## How it showed

Found by the swarm in CI, on seed 173 (simulated), after the fix of [B58](B58-repairs-of-the-state.md).

A follower with an fsync of 400 ms lost a part of its state and the log of its first 300 blocks. It fetched one block in about 1.6 s, and was at block 75 when the run ended.

## Cause

The repair rolls the state forward over the saved blocks, and stops at the first that is lost. The search for more losses looks only in the tree, which had just that block, and its findings were dropped while the node had no state.

## Fix

The next 256 headers go back into the tree with the lost block, and the findings count during a snapshot too.

## Tests

`swarm.TestARollForwardFetchesARunOfLostBlocksTogether` runs that seed, in which the node is now at most 9 s behind. A change of policy may redraw it. A smaller test in the stages' harness passed without the fix too, and was not kept.

## Cost

None known. It has not been shown on real processes.
