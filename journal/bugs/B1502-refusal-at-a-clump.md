# B1502. A node refused queries for a moment in a clump of blocks

## How it showed

Found by a developer (a model) who was adding `scenarios/stalls/08-clump-refusal.yaml` to CI. Five blocks come 81 ms apart after each gap of 6.6 s. In one simulated draw of four, 8 of 30 nodes refused briefly, though none was 2 s behind. That breaks P25.

## Cause

A header of the clump overtook the one before it. For a tip that was not attached, the node counted the 6 s from its head, which was from before the quiet spell. It did so although it held the header of the first block that it lacked.
That was so in all 26 refusals of 24 draws. The first guess had been that the first header was the missing one.

## Fix

A tip that only lacks some headers above the best chain is taken to continue that chain, until a header shows otherwise.

If the first header itself is missing, the node still counts from its head. It then sees the same as a node whose first missing block is old, and P25 has that one refuse.

## Tests

`TestABurstIsNoReasonToRefuseThoughItsHeadersComeOutOfOrder` failed without the fix. `TestANewHeaderDoesNotDateAChainThatIsKnownToPassItBy` holds the other side.
`08-clump-refusal` in `steady.TestNodesStayAtTheTipInMoreWorldsThatOnceStalled` must pass again. Four of its 24 draws had refusals before, and those four have none now (simulated).

## Cost

If such a tip is in fact on a rival branch, the refusal begins only when its headers have come down to the best chain's height.
