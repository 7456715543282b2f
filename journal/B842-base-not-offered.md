# B842. A node did not offer its base's payload once its checkpoint vouched for it

## How it showed

Found by a tester of the fix of B503, on real processes, against P41. On a stopped chain, a new node with a lower checkpoint waited for ever for a payload that its only peer had on disk.

## Cause

The base was offered only once it had been judged, which a checkpoint made needless, and only while it was the head.

## Fix

While the base is the finalized block, the node always reads it, and offers it if it is there. It still asks peers for it only if it must judge it.

## Tests

`stages.TestTheBaseIsOfferedWhileItIsFinalizedAndOnDisk` fails without the fix. `TestASnapshotThatWasStoppedForTooLongIsBegunAgain` now expects the base among the blocks that are offered.

The peer of `TestStoriesOfASkip` may again lack the payload of its own head, as a real one does whose head is its checkpoint. Only then may the node wait. It must say that a checkpoint there would do, and with that it must meet all that the test asked before.

## Cost

One more read of a block at a start. If the chain has stopped and no peer has that payload, a node with a lower checkpoint still waits for its operator.
