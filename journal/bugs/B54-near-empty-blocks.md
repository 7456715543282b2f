# B54. On near-empty blocks a node dropped its honest peer every few seconds

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node that caught up on 60,000 empty blocks ended the connection to its only peer again and again, for "did not read what it was sent".

## Cause

A request for 2,048 blocks takes 90 KB, and the fetcher opened up to 48 in one turn. The control stream's queue takes 1 MiB. The specification already allowed only 16,384 open wants, but only the server knew.

## Fix

`wire.MaxOpenWants` is that limit, and both the fetcher and the server go by it.

## Tests

`e2e.TestCatchingUpOnEmptyBlocksDropsNoHonestPeer`, the first case, and `node.TestANodeThatFetchesSmallBlocksKeepsItsOnlyHonestPeer` now pass.

## Cost

One peer supplies at most 16,384 blocks in a round trip. That was not measured on a long path.

## Review

Someone who did not write the fix read the paths by which a request is opened, and found no break. A peer whose last request is overdue gets one more whatever is open, but only once a minute, and that fits the queue.
