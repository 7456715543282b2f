# B166. Liars that hold all of a node's slots can keep it two blocks behind for good

## How it showed

Found by the work on B162.

[B162](B162-seconds-late.md) names this limit. Among scripted peers, a node left a bootstrap that was two blocks ahead after every visit, for an hour.

## Cause

A lead counted only if it was above a third of what the head had gained in 15 to 30 s, so that honest nodes would not rush to a bootstrap that has a block a moment sooner.

## Fix

A small lead is timed. If the head has not reached a bootstrap's or a feeler's weight 2 s after its hello, the node dials it again, and stays or gives it a trial. A publisher stays with a bootstrap that lacks what it had 2 s ago.

A node that is 4 s late notices at its first visit, and one that is 3 s late at one visit in two. Liars can still keep it 2 s behind, which is within what counts as the tip.

## Tests

The first case, `TestANodeThatIsKeptTwoBlocksBehindStaysWithItsBootstrap`, now passes. `TestAFeelerThatIsTwoBlocksAheadGetsATrial` is new, and `TestAPublisherStaysWithABootstrapThatIsSecondsBehind` gained a case. All use scripted peers; it was not tried on whole nodes.

## Cost

Nodes that are 2 to 5 s late take slots at the bootstraps too. A liar that claims one block more gets a second dial and a trial. Neither was measured.

## Review

Someone who did not write the fix read it, and found no way round it but a full bootstrap, which is [B275](B275-left-out-of-the-queue.md). The new case of the publisher's test only adds to it.
