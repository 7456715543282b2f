# B3702. One header out of turn made a leader submit all later blocks twice

**Fixed.** A node keeps the segments of its signer's last 16 attempts, whichever headers come.

Kind: behind. Promise: 5: P42.

## How it showed

A tester (a model) found it by reading, and showed it on one node.

## Cause

A header made the node forget all attempts that had been submitted before its own. But while the node is slow to save, a leader hands over headers at their commit, and again in their turn.
The second call failed, so the block's segments were submitted again, and came last. Its header then dropped those of the blocks that had been sent ahead, which failed in their turn, for as long as commits overlapped.

## Fix

A header makes it forget nothing.

## Tests

`node.TestAHeaderIsTakenAgainAfterLaterOnes` and `node.TestSubmittingABlockAgainKeepsTheSegmentsThatWereSentAhead` failed before.

## Cost

A signer's node holds 16 blocks with their chunks, about 64 MiB if they are full. On a fast chain the relay holds the same ones anyway.
