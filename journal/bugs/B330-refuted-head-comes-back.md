# B330. After a skip, a node could refuse for a former head that it had already refuted

## How it showed

Found by a reviewer of the fix of B301.

In a review of [B301](B301-stuck-after-a-deep-reorg.md), in random stories of a skip on a trunk, with 8 headers in memory. A checkpoint ruled out the node's chain, and it fetched the state of a shorter one.
On a sound disk, and at the best block, it then went on "regaining" its former head. At the default it takes a stall of finality of over 65,536 blocks.

## Cause

A refutation counted only while the block was not in the tree. This one's header was in the tree afterwards, alive and unattached, and a block that has been refuted is not walked again.

## Fix

A refutation counts wherever the header is.

## Tests

`TestAFormerHeadStaysRefutedWhenItComesIntoTheTree` is the first case, and fails without the fix. Real processes were not tried.

## Cost

None. No format has changed.

## Review

Someone who did not write the fix read it, and saw its test fail without it. They found nothing, and aimed no new test at it.
