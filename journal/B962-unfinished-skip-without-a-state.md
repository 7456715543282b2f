# B962. A node without its state keeps the wrong checkpoint of an unfinished skip, and later halts on it

**Open.** It takes a lost state and a checkpoint on a branch that has lost.

## How it showed

Found by a tester who reviewed [B941](B941-skip-gives-up-the-slice.md), on real processes, in 3 runs of 3. A node had begun from a checkpoint at 140, and was final at 240. Its `state/` was deleted, and it was started with a checkpoint at 400 that had lost.
It got that block and no state, and after 30 s began to skip. It was then given a right checkpoint at 645, and went live. Once a peer had the headers between, it halted: "finality contradicts itself at height 400".
Nothing had been built on the wrong checkpoint, so it was to be forgotten (P69).

It stayed live if its state had not been deleted, or without the wrong checkpoint. Before the fix of B941 an archive halted too, but a node with `--history 10` did not, as it never fetched those headers.

## Cause

`ReadProgress` calls `undoSkip` only if there is a state, or the saved blocks bring one back from block 0. Otherwise the checkpoint's run stays the first. `replaceCheckpoint` forgets a first run only if `nothingBuilt`, which asks that of the whole directory.
So the run stays final, and the next skip leaves it among the earlier ones. By reading, the halt is saved as `CertifiedTwice`, and no other checkpoint ends it.

## Fix

None has been tried. A first run that lies above `Base` and `Applied`, with earlier runs below it, has not been built on, and could be forgotten with any snapshot of it.

## Tests

`TestBugAWrongCheckpointOfAnUnfinishedSkipStaysFinalIfTheStateWasLost` is expected to fail. `TestAWrongCheckpointOfAnUnfinishedSkipIsForgotten` is its control.

## Cost

None.
