# B1981. A pruned node without a checkpoint that is given an older, damaged state waits for blocks that its peers may have pruned

**Open.** A pruned node without a checkpoint that is given an older, damaged state waits for blocks that its peers may have pruned.

Kind: data. Promise: P18.

It refuses queries meanwhile.

## How it showed

Report `t-fixs/02`. Found by a tester (a model) of the fixes to a state's repair.

## Cause

Since [B1852](B1852-stranded-state-emptied.md) it keeps that state. It used to empty it and fetch another.

## Fix

None. Its status suggests a checkpoint, which ends the wait. A sound state of that age waits too.

## Failed attempt

Keep the state, and fetch another beside it at once, for as long as finality has not passed the blocks that the node had checked. The test of the bug then passed.
But at its start the node cannot know whether peers have the blocks. Where they had, it fetched all 209,367 bytes of the state and dropped its sound parts (P13). Without the change it fetches at most an eighth. So it was not kept. Both cases ran on the stages' rig.

A safe fix would turn to a download only once the blocks have failed to come, and go back to the salvage if finality overtakes that. It needs a new verdict in `recovery`, and was not tried.
It would help only while finality stays at or below the node's former head. In the report that lasted for less than 75 s.

## Tests

`TestBugAnOlderStateWaitsForPrunedBlocksThoughPeersHaveAStateThatItHasChecked` is expected to fail.
`TestAnOlderStateKeepsItsSoundPartsThoughPeersHaveAStateThatItHasChecked` failed with the attempt.

## Cost

None.
