# B985. A `Follower` whose filter was too large to send tried again for ever

## How it showed

Found by a tester, by reading, and then shown in a test with a real node.

With 30,000 keys, or a prefix of 1 MiB, `Follower.Next` did not return, though it promises to fail if the filter is invalid.

## Cause

A node refuses a request of over 1.25 MiB or 20,000 values before it looks at the filter, with `-32005`. A busy node gives that code too, so a `Follower` tries again.

## Fix

A `Follower` checks its filter before it subscribes, with the new `api.Filter.Check`, which the node uses too. The largest valid filter, with the longest list of blocks, fits in a request.

## Tests

`TestAFollowerGivesUpOnAFilterThatIsTooLargeToSend` in `rpc` fails without the fix.

## Cost

None known. A proxy with a lower limit than the node's still makes a `Follower` try again, and `Retrying` hears why.

## Review

Nothing broke. The test fails without the fix, and no existing test changed.

A `Follower` in its own process tried 13 filters on a real node, with and without the fix. The seven valid ones gave events with as many changes in both, among them an empty prefix, 1,024 repeats of a key, and 1,024 keys or prefixes of 256 bytes.
Four that are just over a limit failed with the same words in both. The two from this page now fail at once.

Only computed: the largest filter with a list of 4,096 blocks takes about 0.8 MB and 5,100 values, within a request's limits.
