# B1049. With `Stream` and `Propose`, a leader stopped for 3 s whenever two blocks committed together

## How it showed

Report `signers/16`. Found by a tester (a model) on real processes. The chain stood still nearly all the time, with no fault (P91).

## Cause

The publisher waited for a block's stream, which waited for its parent's proposal, which waited for the publisher.

## Fix

The publisher releases a stream before it waits for it. Telling each proposal of its own handover would have missed a parent that the node had got from a peer.

## Tests

`TestStreamedBlocksThatCommitTogetherAreHandedOverAtOnce` was seen to fail without the fix.

## Cost

None.
