# B1850. A state was emptied for a replay of blocks that were damaged or gone

## How it showed

Found by a developer (a model) who tried each way in which [a state is emptied](../emptying-a-state.md), on the stages' rig. It was not run on real processes. In three cases a node or a tool emptied a damaged state, and the replay then stopped short (P13).

1. A pruned node had lost `blocks/` and its history. It took itself for an archive, and then waited for block 1.
2. An archive's salvage had failed twice, and one of its blocks was bad.
3. `tessel db export` opened an archive that had lost its history and had a bad block.

One certificate would have repaired the first and the third.

## Cause

[B1420](B1420-any-peer-cost-the-only-state.md) has an archive read its blocks first. That read only those which the store recorded as applied, and a new store records none. The other two cases read nothing.

## Fix

All three call `CheckAppliedBlocks`, which now also reads every final block below the state's own head. If one is bad, the first node waits, the second stops and keeps its files, and the tool leaves the state to the node.

## Tests

`TestANodeThatHasLostItsBlocksDoesNotEmptyItsStateToReplayThem`, `TestAnArchiveReadsItsBlocksBeforeItGivesUpAStateThatItCouldNotSalvage` and `offline.TestAToolReadsAnArchivesBlocksBeforeItEmptiesItsState` failed without the fix.

## Cost

One more reading of the blocks before such a replay.
