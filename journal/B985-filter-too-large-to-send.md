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
