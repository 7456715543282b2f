# B842. A node did not offer its base's payload once its checkpoint vouched for it

## How it showed

Found by a tester of the fix of B503, on real processes, against P41. On a stopped chain, a new node with a lower checkpoint waited for ever for a payload that its only peer had on disk.

## Cause

The base was offered only once it had been judged, which a checkpoint made needless.

## Fix

While the base is the head, the node always reads it, and offers it if it is there. It still asks peers for it only if it must judge it.

A draft also offered it under a higher head. That failed `TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired` and two other tests, as the RPC does not serve that block. A peer then has the successors to go by.

## Tests

`stages.TestTheBaseIsOfferedWhileItIsTheHeadAndOnDisk` fails without the fix.

The peer of `TestStoriesOfASkip` may again lack the payload of its own head, as a real one does whose head is its checkpoint. Only then may the node wait. It must say that a checkpoint there would do, and with that it must meet all that the test asked before.

## Cost

One more read of a block at a start. If the chain has stopped and no peer has that payload, a node with a lower checkpoint still waits for its operator.

## Review

A tester who did not write the fix reran the case on real processes, three times, with `--history 1` on the peer. A new node became live whether the peer's checkpoint was at the base, below it or left out. With the program from before the fix it did not in the first case, and the test fails.

`TestStoriesOfASkip` and `TestManyStoriesOfASkip` pass. By reading, they ask all that they did before B503, except that a node whose peer lacks the payload of its own head may first be given a checkpoint there. That is the wait which the Cost describes.

Another tester compared `TestTheBaseIsOfferedWhileItIsTheHeadAndOnDisk` with `TestTheBaseIsOfferedWhileItIsFinalizedAndOnDisk`, which it replaced. It keeps both checks of this bug, and fails without the fix.
It drops the third, of the draft's offer under a higher head, so it asks less. `TestASnapshotThatWasStoppedForTooLongIsBegunAgain` holds the opposite again, as it did before the draft.
