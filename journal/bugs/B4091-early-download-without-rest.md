# B4091. Peers that sent each block at the last moment had a node fetch states without rest

**Fixed.** A sample counts as an attempt whenever its wait ends without a skip.

## How it showed

Found before any release by a tester (a model), on a fake clock. The only peer said that it had pruned the next block, supplied a state for the early download, and sent the block before the 30 s were over.
The node began 25, 50 and 100 downloads in 10, 20 and 40 minutes, and threw each away. It could have spent two thirds of its time so.

## Cause

The attempt was counted when the wait began again at a higher saved block. But a block is applied while it is being saved, and a busy state had ended the wait before that, by another path.

## Fix

Both paths count it.

## Test

`TestAPeerThatSendsBlocksAtTheLastMomentGetsEverFewerEarlyDownloadsOutOfANode`.
