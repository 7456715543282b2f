# B3680. Busy keys in one shard made the page log longer than its bound

**Fixed.** A shard that is written whole now earns copies of the others, as a delta does.

## How it showed

A tester (a model) wrote tiny values to keys in one of 16 shards, block after block. The page log came to 7.6 times the tree, where the code promised 5, and its mirror takes as much.
With the earlier rule of copying the oldest, it came to 6.3. Anyone can find such keys with a few hundred hashes each.

## Cause

A shard whose changes are larger than itself is written whole at every checkpoint. Those bytes did not count as growth, so the quiet shards were not copied, and kept the old files.

## Fix

They count. The log then came to 5.0 trees. It is still 5.9 for a while if the busy shard changes every 100 blocks, where it was 6.2.

## Tests

`TestBusyKeysInOneShardDoNotLengthenThePageLog` fails without the fix.
