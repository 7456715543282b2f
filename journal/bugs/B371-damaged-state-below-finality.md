# B371. A damaged state that finality has passed makes a node wait for a fresh block

## How it showed

Found by the author of a fix of [B58](B58-repairs-of-the-state.md), in seeds 3700107 and 3710222 of `TestHarmedStatesAreFetchedAsTheyAreSalvaged`, which also fail without that fix. The node ended at the tip, saying that it had lost the record of its former head. In the first, only files of the state had been harmed.

## Cause

While a node has no state, its saved Tip is dropped once finality rules it out. `FoundState` takes any damaged state beside no Tip for a sign that the Tip was lost, even one at a block that finality has passed.

## Fix

`FoundState` passes over a state at or below the last final block. That is either an ancestor of any head, or ruled out.

## Tests

`stages.TestADamagedStateBelowTheCheckpointDoesNotMakeANodeWaitForAFreshBlock` fails without the fix.

## Cost

None.

## Review

A tester who did not write the fix read it, and found no fault of its own. The case was not run on real processes. A head can be below the last final block, so that block is a floor only if something holds the node until it gets there:
see [the review of B360](B360-tip-ruled-out-on-another-branch.md#review).

A second tester ran such a case on real processes, once with a kill and once with a clean stop: the old state lost a file while the node was skipping past it. The node reported that, and went live at the tip of a stopped chain with every value right. No build without the fix was tried.
