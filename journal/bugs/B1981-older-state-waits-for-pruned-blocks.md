# B1981. A pruned node without a checkpoint that is given an older, damaged state waits for blocks that its peers may have pruned

**Open.** It refuses queries meanwhile.

## How it showed

Report `t-fixs/02`. Found by a tester (a model) of the fixes to a state's repair.

## Cause

Since [B1852](B1852-stranded-state-emptied.md) it keeps that state. It used to empty it and fetch another.

## Fix

None was tried. Its status suggests a checkpoint, which ends the wait.

## Tests

`TestBugAnOlderStateWaitsForPrunedBlocksThoughPeersHaveAStateThatItHasChecked` is expected to fail.

## Cost

None.
