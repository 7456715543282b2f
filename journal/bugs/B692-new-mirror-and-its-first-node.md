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

## Review

A tester who did not write the fix found no fault. The new test fails without it, and no test was altered.
On real processes, once each, a new mirror reached the tip with a first node that was down, was paused, had begun from a checkpoint, or was given by a peer port or a malformed address. So it did with one node that started later.
With no node it kept trying, and stopped on SIGTERM. With only a node that lacked the first blocks it exited with "no longer retained", as it should.
