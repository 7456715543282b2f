# B1981. A pruned node without a checkpoint that is given an older, damaged state waits for blocks that its peers may have pruned

**A limit.** A pruned node without a checkpoint that is given an older state [must replay from there](../../docs/limits.md#a-replay-without-a-checkpoint), so it waits for blocks that its peers may have pruned.

It refuses queries meanwhile.

## How it showed

Report `t-fixs/02`. Found by a tester (a model) of the fixes to a state's repair.

## Cause

Since [B1852](B1852-stranded-state-emptied.md) it keeps that state. It used to empty it and fetch another.

## Fix

It keeps its state, and its status now names the checkpoint that ends the wait, where it only suggested one. A sound state of that age waits too.

## Failed attempt

Keep the state, and fetch another beside it at once, for as long as finality has not passed the blocks that the node had checked. The test of the bug then passed.
But at its start the node cannot know whether peers have the blocks. Where they had, it fetched all 209,367 bytes of the state and dropped its sound parts (P13). Without the change it fetches at most an eighth. So it was not kept. Both cases ran on the stages' rig.

A safe fix would turn to a download only once the blocks have failed to come, and go back to the salvage if finality overtakes that. It needs a new verdict in `recovery`, and was not tried.
It would help only while finality stays at or below the node's former head. In the report that lasted for less than 75 s.

## Tests

`TestAnOlderStateThatWaitsForPrunedBlocksIsKeptAndNamesACheckpoint` holds the limit, and failed while no checkpoint was named.
`TestAnOlderStateKeepsItsSoundPartsThoughPeersHaveAStateThatItHasChecked` failed with the attempt.

## Cost

None.
