# B1430. A node without a checkpoint gave up a whole state for a peer's, which it could not use

## How it showed

Reports `t-store/01` and `t-store/03`. Found by a tester (a model) of the repair of the state, on real processes. Each node had lost its `.history` file, and emptied its state once a peer had proved a chunk (P13).
A pruned node began to fetch the state, and the next certificate left it waiting for block 1. An archive with a bad block replayed up to that block, and stayed there. The same certificate would have repaired either at no cost.

## Cause

[B1420](B1420-any-peer-cost-the-only-state.md) took a peer's state for a replacement on any node. But a node without a checkpoint must end a download at a block whose root it has checked, and peers serve no state below finality.
The archive never asked for the state, as the search that followed knew nothing of its bad block.

## Fix

The node [keeps its state beside the download](../fetching-beside-a-kept-state.md). The certificate that makes the download useless is the one that makes the old head final, so the node then goes back to that. An archive with a bad block fetches the state too.

An earlier attempt let only a node with a checkpoint ask its peers. But while finality stalls, any other then never answers again, though peers have all that it needs.
That failed 5 more of 150 seeds of `TestHarmedStatesAreMended`, and was undone.

## Tests

`TestAnArchiveWithABadBlockAndNoCheckpointFetchesTheStateThatItGaveUpItsOwnFor` and `TestANodeWithoutACheckpointGoesBackToItsStateIfFinalityOvertakesTheDownload` each failed without its part of the fix.

## Cost

Such an archive fetches a whole state even if a peer has the one block that it lacks.
