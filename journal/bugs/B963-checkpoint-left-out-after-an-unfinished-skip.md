# B963. A pruned node without its state keeps the checkpoint of an unfinished skip when the flag is left out

**Open.** It takes a lost state and a checkpoint on a branch that has lost. A right checkpoint ends the halt.

## How it showed

Found by a tester who reviewed [B962](B962-unfinished-skip-without-a-state.md), whose page foresees it, on real processes, in 3 runs of 3. A node with `--history 10` had replayed 800 blocks from block 0, and had pruned its first logs.
Its `state/` was deleted, and it ran for 35 s with a checkpoint at 900 that had lost. It got that header, and no chunk.
Started without the flag, beside a peer with every block, it halted on that checkpoint, on which nothing had been built (P69).

It went live, in one run each, if it had kept its state, if it was stopped before the skip, or if block 1 was still on disk. Before the fix of B962 it halted too, and a right checkpoint did not end that.

## Cause

`ReadProgress` undoes the skip only if there is a state, or block 1 is on disk. So the checkpoint's run is still the first, and `keptCheckpoint` takes it for one under which a state is being fetched.
The checkpoint then counts as unchanged, and the fix of B962 is not reached.

## Fix

None has been tried. `keptCheckpoint` could give none if the base is block 0, there is no state or snapshot, and the first run lies above `Applied`.

## Tests

`TestBugAPrunedNodeWithoutItsStateKeepsTheCheckpointOfAnUnfinishedSkip` is expected to fail. `TestAPrunedNodeWithoutItsStateForgetsACheckpointThatIsLeftOutBeforeASkip` is its control.

## Cost

None.
