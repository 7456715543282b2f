# B1547. A `Follower` gave up because the one node that answered was cut off on a losing branch

## How it showed

Found by a tester (a model) of the clients and connectors, and repeated on real processes. Behind nginx, the mirror exited with "no longer retained" while its node was down for 16 s. The other node was on a taller branch that had lost (P63, N105).

## Cause

Such a node called itself behind only once it was stale, which takes a minute. A `Follower` gives up after 10 s.

## Fix

A node is behind whenever the subscriber's final height is not final there.

## Tests

`TestANodeOnARivalOfASubscribersFinalBlockIsBehindUntilThatRivalIsFinal`, which was seen to fail without the fix. `TestAFollowerGivesUpOnBlocksThatNoNodeRetains` had demanded the bug, and now makes the node's own block final first.

## Cost

A subscriber of another chain is told that it cannot resume only once the node's finality reaches its height.
