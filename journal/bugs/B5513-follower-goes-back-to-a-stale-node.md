# B5513. A `Follower` left the true chain for a stale node's dead branch

**Fixed.** A `Follower` passes over a stale node that has never seen its newest block.

## How it showed

A model, as a tester, found it on real processes. One of a mirror's two nodes was cut off across a reorg, and was stale. The other restarted. The mirror went from block 51 back to block 12 of the dead branch, and showed a removed payment for 10 s.

## Cause

A node resumed after the first listed block on its own chain, however old that chain was. Events say nothing of staleness or weight.

## Fix

Before it rewinds, a `Follower` asks for the node's status, and for that block.
The first fix had the node refuse. The storms' judge caught that it broke P33, by which a subscriber resumes on any node. Weights in events were the other option, but a `Follower` is given only hashes and heights at its start.

## Test

`rpc.TestAFollowerDoesNotGoBackToAStaleNodesBranch` was seen to fail without the fix.

## Cost

On a chain that has stopped, a `Follower` whose last block has lost, and which its node does not hold, waits until blocks come again. It still goes back to a node that is cut off but not yet stale. Behind a balancer that keeps stale nodes in turn, the status may be another node's.
