# B4201. A running group settled a thief's blocks that had come just after a move

**Fixed,** by [B4200](B4200-restart-beside-a-thief.md)'s rule. It still builds on them, but settles nothing from there on until an operator adopts them.

## How it showed

A tester (a model) suspected it by reading, and another showed both cases on a fake clock. Between carrying on from its nodes' head, or an `Unwind` to a final block, and its own next block, a group took up what a thief of its key added there.
A watcher then made that final. No confirmed block was replaced.

## Cause

[B4010](B4010-signers-built-on-a-thiefs-block.md)'s rule holds only while the journal has its whole last block. After such a move it has only the header.
A group that has just carried on must still take later blocks that it had lost, and the journal does not tell that move from an `Unwind`.

## Tests

`TestARunningGroupSettlesNoThiefsChildOfABlockThatItCarriedOnFrom` and `TestARunningGroupSettlesNoThiefsChildOfAFinalBlockToWhichItHasUnwound`.
