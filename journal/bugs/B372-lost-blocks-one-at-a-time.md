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

None known.

## Review

A tester who did not write the fix showed it on real processes, at `bfa79f24`, and could not break it. An archive of 1,000 blocks had a third of each `.tree` file and two thirds of its log overwritten with zeros.
It answered for every key again after 4.3 to 4.5 s, and after 15.1 to 15.8 s without the fix (three runs each).

22 more repairs had up to 6,000 blocks, lost in runs, by turns, at the top or with their log or index. Some had a checkpoint, twelve kills, reorgs, a stopped chain or a supplier that was 45 s late. All ended with every value right, block 0 as the base and no gap.

Where the index was lost too, `db check` just afterwards named four or five blocks in 4 of 8 runs, and in 2 of 3 without the fix, though it verified their headers and payloads. A later run traced that: all 34 blocks that were named had lost the records that mark them final. That is damage, and `--repair` and a start mended it in six runs of six. The check now says how many blocks lack only that.
