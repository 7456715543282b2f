# B371. A damaged state that finality has passed makes a node wait for a fresh block

**Open.** A node whose old state is found damaged amid a snapshot waits for a block signed since its start, even with `--allow-stale-start` and though it has lost no block. The next block ends it; on a stopped chain, `tessel db unwind` at its head does.

## How it showed

Found by the author of a fix of [B58](B58-repairs-of-the-state.md), in seeds 3700107 and 3710222 of `TestHarmedStatesAreFetchedAsTheyAreSalvaged`, which also fail without that fix. The node ended at the tip, saying that it had lost the record of its former head. In the first, only files of the state had been harmed.

## Cause

While a node has no state, its saved Tip is dropped once finality rules it out. `FoundState` takes any damaged state beside no Tip for a sign that the Tip was lost, even one at a block that finality has passed.

## Fix

None is in the code. In a trial `FoundState` passed over a state at or below the last final block, and this bug's test and both seeds passed.

## Tests

`stages.TestBugADamagedStateBelowTheCheckpointDoesNotMakeANodeWaitForAFreshBlock` shows it.

## Cost

None, since nothing has changed.
