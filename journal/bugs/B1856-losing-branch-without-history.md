# B1856. A state that has lost its history can be emptied if its last blocks lose

**Fixed.** A state that had lost its history was emptied if a reorg removed its last blocks, and those were gone too or wrote more than about 80,000 keys.

## How it showed

Report `t-store/05`. Found by a tester (a model) of the storage and its tools, on real processes. `3a3940b7` has it too.
A moved chain's only node had a bad sector at the end of its history. A reorg replaced its last block, and once finality had passed that, it emptied its state. One of 5,000 keys had differed (P13).

## Cause

Only the history led from the head to a final block, and a salvage must be of a final block.

## Fix

The state at the fork differs only in the keys that the losing blocks wrote, and their diffs name those (`recovery/fork.go`). The node salvages the head, and gives each such key its last value in the saved final diffs (`statedb/salvagefork.go`).
It deletes the others. Unless the state then has the fork's root, those are missing parts, as after any salvage. The root is checked at the end as always, so a mistake here costs no more than the bug did.

If a losing block's diff is gone, or they wrote too much, nothing says which keys differ. The state is then [kept until another has been checked](../replacing-a-state.md).

A restart between the certificate and the end of the salvage used to lose those diffs, since finality deleted them. The store now keeps the ruled-out blocks of the state's own branch until the state has left them (`keepLosingBlocks`), and a start takes up their deletion.

## Tests

`TestAStateWithoutHistoryLeavesALosingBranchByItsDiffs` and `TestAStateWithoutHistoryNeedsNoPeerToLeaveABranchWhoseKeysAreInItsDiffs` failed without the fix. `lost_branch_test.go` also cuts the power at every write. The tester's script passes.
`TestAStateWithoutHistoryIsKeptUntilItIsReplacedIfTheBlocksOfItsLosingBranchAreGoneToo` and `TestTheBlocksOfALosingBranchOutlastARestartUntilTheStateHasLeftThem` hold the rest, and failed without it.

## Cost

The search for a key that the losing blocks added reads all the saved diffs. This salvage is committed at once, so read errors that pass during it cost their parts.
Without those diffs the node needs room for two states, and a peer, a state file or a replay.
