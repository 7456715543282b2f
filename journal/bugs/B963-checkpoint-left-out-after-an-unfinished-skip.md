# B963. A pruned node without its state keeps the checkpoint of an unfinished skip when the flag is left out

## How it showed

Found by a tester who reviewed [B962](B962-unfinished-skip-without-a-state.md), whose page foresees it, on real processes, in 3 runs of 3. A node with `--history 10` had replayed 800 blocks from block 0, and had pruned its first logs.
Its `state/` was deleted, and it ran for 35 s with a checkpoint at 900 that had lost. It got that header, and no chunk.
Started without the flag, beside a peer with every block, it halted on that checkpoint, on which nothing had been built (P69).

It went live, in one run each, if it had kept its state, if it was stopped before the skip, or if block 1 was still on disk. Before the fix of B962 it halted too, and a right checkpoint did not end that.

## Cause

`ReadProgress` undoes the skip only if there is a state, or block 1 is on disk. So the checkpoint's run is still the first, and `keptCheckpoint` takes it for one under which a state is being fetched.
The checkpoint then counts as unchanged, and the fix of B962 is not reached.

## Fix

A start undoes an unfinished skip whenever something was built before it, unless a snapshot stands in place of the state. Whether the old state or block 1 is still on disk no longer matters. See [derived-finality.md](../derived-finality.md).

## Tests

`TestAPrunedNodeWithoutItsStateForgetsTheCheckpointOfAnUnfinishedSkip` is the marked test, renamed and without its mark.

## Cost

Such a node waits its 30 s again if it restarts between the skip and the first chunk, as one with a state does.
