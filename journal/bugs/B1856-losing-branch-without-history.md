# B1856. A state that has lost its history can be emptied if its last blocks lose

**Partly open.** A state that has lost its history is emptied if a reorg removes its last blocks, and those are gone too or wrote more than about 80,000 keys.

Kind: data. Promise: 2: P13.

The node still empties such a state if it cannot read the losing blocks, or if they wrote more than about 80,000 keys. It then needs a peer, a state file or a replay.

## How it showed

Report `t-store/05`. Found by a tester (a model) of the storage and its tools, on real processes. `3a3940b7` has it too.
A moved chain's only node had a bad sector at the end of its history. A reorg replaced its last block, and once finality had passed that, it emptied its state. One of 5,000 keys had differed (P13).

## Cause

Only the history led from the head to a final block, and a salvage must be of a final block.

## Fix

The state at the fork differs only in the keys that the losing blocks wrote, and their diffs name those (`recovery/fork.go`). The node salvages the head, and gives each such key its last value in the saved final diffs (`statedb/salvagefork.go`).
It deletes the others. Unless the state then has the fork's root, those are missing parts, as after any salvage. The root is checked at the end as always, so a mistake here costs no more than the bug did.

## What is left

Without a losing block's diff nothing on the disk says which keys it wrote. A peer could show where the hashes differ, but the protocol has no request for less than a whole subtree.

The diff is gone if it is damaged too, or was never saved. It is also gone after a restart between the certificate that discards it and the end of the salvage, since the store remembers discarded blocks only in memory.
To save that list would change the format of `blocks/`. The keys must fit in 8 MiB; more would need a sort on disk. Neither was tried.

## Tests

`TestAStateWithoutHistoryLeavesALosingBranchByItsDiffs` and `TestAStateWithoutHistoryNeedsNoPeerToLeaveABranchWhoseKeysAreInItsDiffs` failed without the fix. `lost_branch_test.go` also cuts the power at every write. The tester's script passes.
`TestBugAStateWithoutHistoryIsEmptiedIfTheBlocksOfItsLosingBranchAreGoneToo` shows what is left.

## Cost

The search for a key that the losing blocks added reads all the saved diffs. This salvage is committed at once, so read errors that pass during it cost their parts.
