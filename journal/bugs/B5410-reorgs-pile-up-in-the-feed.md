# B5410. Deep reorgs piled up in the feed, with no subscriber

**Fixed.** The kept reorgs name at most 131,072 blocks, which is 5 MiB.

## How it showed

A model, as a tester, found it on a real node (`rpc/05`). Two branches of about 3,000 blocks overtook each other with every block, and a node with `--memory 32MiB` passed its bound by the 1,000th reorg.

## Cause

The feed kept its last 1,024 events for `heads`, and a reorg's event lists every block that it removes and adds.

## Fix

Older reorgs are dropped once they name too many blocks. The latest is always kept.

## Test

`feed.TestOldReorgsAreKeptOnlyAsFarAsTheyNameFewBlocks` failed without it.

## Cost

A subscriber to `heads` that is so far behind is ended, with the error for blocks that cannot be listed.
