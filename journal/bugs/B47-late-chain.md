# B47. Liars that played the chain late kept a node from its honest bootstrap

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

All of a node's peers played it the true chain, ten minutes late and a little slower than it was signed. In half an hour it never dialled its honest bootstrap again.

## Cause

The tip is judged against the usual age of recent heads, so that a wrong clock does not matter. That age creeps up, so a steady delay never looks stale. A head that waits for replay, or for a full link, is excused too, and peers can feign both.

## Fix

The patrol of [B29](B29-surrounded-publisher.md) depends on none of those. Other addresses were already tried every 45 s, and given a trial once the head is 15 s old.

## Tests

As for B29. The first case, `TestLiarsThatPlayTheChainLateDoNotKeepANodeFromItsHonestBootstrap`, now passes: the node is at the tip within five minutes.

## Cost

See B29.

## Review

Someone who did not write the fix tried to break it. A delay of under 15 s still worked ([B162](B162-seconds-late.md)), and so did blocking the dial ([B161](B161-blocked-dials.md)).
