# B1852. A damaged state was emptied for want of blocks, where a sound one was kept

## How it showed

Found by a developer (a model) who tried each way in which [a state is emptied](../emptying-a-state.md), on the stages' rig. It was not run on real processes.

1. A pruned node without a checkpoint had an older `state/` put back, with one byte missing. It emptied that, and waited for block 1. With a sound one it fetched the 60 blocks between (P13, P71).
2. A node with a checkpoint took a lost part from a peer that had no blocks up to it. It skipped ahead, and emptied all that it had salvaged before any other chunk had come (P13).

## Cause

Both counted as stranded, since the node lacked their next blocks. But peers may still have those.

## Fix

The first node salvages its state, and fetches the blocks. While it waits for them, its status says that a checkpoint would spare it that.

The second fetches the new state beside the salvage, as it would beside a sound state, and a restart goes back to that. Only on a disk with no room for both does it still empty it, since it could not go on otherwise.

## Tests

`TestAnOlderStateKeepsItsSoundPartsThoughItsNextBlocksArePruned` and `TestASkipKeepsWhatWasSalvagedUntilTheNewRootIsChecked` failed without the fix.
Others in `emptied_state_test.go` restart the skip, cut the power at each of its writes, and fill the disk.

## Cost

If no peer has those blocks, the first node now waits, where it could sometimes fetch a whole state. That is open as [B1981](B1981-older-state-waits-for-pruned-blocks.md). The fix stays, since a wait can be ended and an emptied state cannot be brought back.
