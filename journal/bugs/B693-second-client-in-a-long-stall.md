# B693. The JavaScript client stopped following in a long stall of finality

## How it showed

Found by a tester of the clients. After a certificate had forced a reorg of 72,000 blocks, the client printed no block.
In repeating that, it also never reached the tip of such a chain in the first place: it fetched the headers again and again for over a minute.

## Cause

- When a certificate ruled out the head, the client walked from every header that it had down to the final height. For that branch this is over two billion steps.
- It gave up linking a chain at any short answer, which the protocol allows, and began again at the next announcement.

## Fix

It finds the best header above the final one in one pass, and goes on from where a short answer ends.

## Tests

Two in `clients/js/test/vectors.test.js`: one counts the steps, and one has a peer that sends seven headers at a time.
Against a real node with 72,000 blocks above finality, in one run, the client reached the tip in about 14 s and followed the reorg. With the second fix alone it printed nothing after the reorg.

## Cost

None.

## Review

A tester who did not write the fix saw both new tests fail without it. No test was altered.
Against a real node with 72,000 blocks above finality, in one run, the client reached the tip in 20 s, and printed the new head as soon as a certificate had ruled that branch out.

**It then exited while its node caught up on the other branch**, with "GetHeaders was refused". The cause is older than this fix: a node announces a header before it has the ancestors, and the client drops a peer that refuses them for 2 s.
A block that reached the node 4 s before its parent did the same, in two runs of two. With half a second between them the client followed.
