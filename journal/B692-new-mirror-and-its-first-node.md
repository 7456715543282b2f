# B692. A new mirror exited if its first node was down

## How it showed

Found by a tester of the clients. On a new database `examples/mirror` exited, though its other nodes were up.

## Cause

It asked for block 0 once, of the first node, and with no time limit. Only after that did `client.Follower` take over.

## Fix

It asks the nodes in turn until one answers, and gives each as long as the follower would.

## Tests

`TestANewMirrorTriesEveryNodeUntilOneGivesBlockZero` has a node that is down, one that is silent, and one that fails once.

## Cost

With no right address a new mirror logs and tries again for ever, as an old one does.
