# B52. From 12.1 million blocks, pruned nodes stopped offering their slices

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

On a long chain, some old blocks were on pruned nodes' disks, but no status listed them. Without an archive, a new node could not sync from genesis.

## Cause

A slice is one stretch in every 524,288 blocks, each was a span of the status, and at most 24 were listed.

## Fix

`Status` has a new field, `slices`, for evenly spaced spans of one length. A node whose spans do not fit puts their longest even series there. The receiver computes with it, and never expands it.
If damage has cut a hole in the series, the shorter side takes ordinary spans as far as they go, until it is repaired.

## Tests

`TestAStatusOffersExactlyTheBlocksOfALongSlice` and `TestAbsurdSlicesNeverNameALowerHeight`. The first cases, `TestPrunedNodesOfferTheirSlicesAfterTwelveMillionBlocks` and,
on real nodes, `TestANewNodeFindsSlicesThatDoNotFitAStatus`, now pass.

## Cost

One more optional field in the protocol. A client that ignores it sees none of the folded spans. The speed was not measured.

## Review

Someone who did not write the fix read the folding and its arithmetic, and found nothing. The change to `TestTheFullestMessagesFitTheirLimits` only makes its status larger; it now sets every flag too.
