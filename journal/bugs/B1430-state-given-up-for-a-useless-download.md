# B1430. A node without a checkpoint gave up a whole state for a peer's, which it could not use

**Partly open.** If finality passes its former head while it fetches the state that it has given up its own for, a node without a checkpoint must replay the chain, or be given a checkpoint.

## How it showed

Reports `t-store/01` and `t-store/03`. Found by a tester (a model) of the repair of the state, on real processes. Each node had lost its `.history` file, and emptied its state once a peer had proved a chunk (P13).
A pruned node began to fetch the state, and the next certificate left it waiting for block 1. An archive with a bad block replayed up to that block, and stayed there. The same certificate would have repaired either at no cost.

## Cause

[B1420](B1420-any-peer-cost-the-only-state.md) took a peer's state for a replacement on any node. But a node without a checkpoint must end a download at a block whose root it has checked, and peers serve no state below finality.
The archive never asked for the state, as the search that followed knew nothing of its bad block.

## Fix

Once a peer's chunk has ended the wait, an archive without a checkpoint fetches the state too.

An attempt at the rest let only a node with a checkpoint ask its peers. Any other waited for finality, and both reports' scripts passed. But while finality stalls, such a node never answers again, though peers have all that it needs.
That failed 5 more of 150 seeds of `TestHarmedStatesAreMended`, and 4 more when it was limited to pruned nodes, so it was undone. Keeping the old state beside the download [needs room for two](../emptying-a-state.md), and has not been tried.

## Tests

`TestAnArchiveWithABadBlockAndNoCheckpointFetchesTheStateThatItGaveUpItsOwnFor` failed without the fix.
`TestBugANodeWithoutACheckpointGivesUpItsStateForADownloadThatFinalityOvertakes` shows what is left, and `TestADownloadThatFinalityOvertakesCostsAtMostAReplay` bounds it.

## Cost

Such an archive fetches a whole state even if a peer has the one block that it lacks.
