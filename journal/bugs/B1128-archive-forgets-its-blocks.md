# B1128. An archive that had begun from a fetched state stopped being one when it lost `blocks/`

## How it showed

Report `tools/08`, and the node's part of `tools/15`. Found by a tester (a model), on real processes. With a checkpoint above its base it went live without its old blocks, listed no gap, and never fetched them (P17, P18).

## Cause

A new store beside a fetched state began at the checkpoint, and the node's start then moved up to its finalized block. Every state of a moved chain counted as fetched.

## Fix

A state whose base is a moved chain's first block counts as replayed, so the store begins there and the base stays.
For any other fetched state, recovery first finds it on the final chain. It then notes the old base as an earlier run, and makes a gap of all above it, as after a skip.
Beginning the store at that base at once was rejected: a foreign state would make a false block final, and halt the node.

A skip on a moved chain no longer makes a gap of the heights up to the first block.

## Tests

`TestAMovedChainsArchiveThatLosesItsBlocksKeepsItsStateAndGetsThemAllBack`. `TestANodeThatLosesItsBlocksKeepsItsStateUnderANewerCheckpoint` demanded that the node hold nothing up to its checkpoint, and now demands every block above its base. Both were seen to fail without the fix.

## Cost

None.
