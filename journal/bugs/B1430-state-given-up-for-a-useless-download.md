# B1430. A node without a checkpoint gave up a whole state for a peer's, which it could not use

## How it showed

Reports `t-store/01` and `t-store/03`. Found by a tester (a model) of the repair of the state, on real processes. Each node had lost its `.history` file, and emptied its state once a peer had proved a chunk (P13).
A pruned node began to fetch the state, and the next certificate left it waiting for block 1. An archive with a bad block replayed up to that block, and stayed there. The same certificate would have repaired either at no cost.

## Cause

[B1420](B1420-any-peer-cost-the-only-state.md) took a peer's state for a replacement on any node. But a node without a checkpoint must end a download at a block whose root it has checked, and peers serve no state below finality.

## Fix

Only a node that may move its base asks its peers. Any other keeps its state until finality reaches its head, unless all its own blocks can be read. The download would be of use only until that same moment.

Keeping the old state beside the download would answer sooner if finality has stalled, but [needs room for two](../emptying-a-state.md).

## Tests

`TestANodeWithoutACheckpointGivesUpNoStateForADownloadThatFinalityCanOvertake` and `TestAnArchiveWithABadBlockAndNoCheckpointKeepsItsStateThoughAPeerHasOne` failed without the fix. `TestAnArchiveWithABadBlockAndACheckpointGetsAPeersStateIfFinalityDoesNotCome` holds the other side.

## Cost

Such a node refuses queries for as long as finality stays below its head, where it used to fetch the state after 30 s. A start with `--checkpoint` lets it fetch the state again.
