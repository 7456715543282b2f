# B4201. A running group carries on from a thief's blocks until it has signed one after a move

**Open.** Between carrying on from its nodes' head, or an `Unwind` to a final block, and its own next block, a group adopts what a thief of its key adds there. A watcher then makes that final. Build a block at once after either.

Kind: lesser. Promise: P91.

## How it showed

A tester (a model) suspected it by reading, and another showed both cases on a fake clock. No confirmed block is replaced. After an `Unwind` the thief must reach the height that the group had left.

## Cause

[B4010](B4010-signers-built-on-a-thiefs-block.md)'s rule holds only while the journal has its whole last block. After such a move it has only the header.
A group that has just carried on must still take later blocks that it had lost, and the journal does not tell that move from an `Unwind`.

## Tests

`TestARunningGroupSettlesNoThiefsChildOfABlockThatItCarriedOnFrom` and `TestARunningGroupSettlesNoThiefsChildOfAFinalBlockToWhichItHasUnwound`.
