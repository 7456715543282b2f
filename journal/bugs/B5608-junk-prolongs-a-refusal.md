# B5608. A peer that sends junk for a withheld chain prolongs a refusal

**Open.** If nobody supplies a signed, heavier chain, a peer that slowly sends junk for its blocks can make a node refuse queries for 190 s, not 10.

Kind: lesser. Promise: 3: P25.

## How it showed

It came with the fix of [B5600](B5600-a-thin-link-passed-for-withholding.md), whose author, a model, showed it on a fake clock. The fix was kept, since that bug gave wrong answers. It has not been tried on real processes.

## Cause

An answer cannot be checked until it is whole. The node gives back the time in which one comes at 1 KiB a second or more, for up to three minutes between two verified blocks, and so cannot tell junk from an honest peer on a thin link.

## Fix

None yet. Left to try: count an answer only while the node has evidence that its own link is full, which would leave out a slow honest peer too. Or fetch large blocks in pieces that can each be verified, as chunks can.

## Tests

`liveness.TestJunkOnALinkThatHasRoomDoesNotProlongARefusal` is expected to fail. `TestBytesOfABlockProlongARefusalOnlyWhileTheyComeAndForABoundedTime` holds the bound of 190 s.

## Cost

None.
