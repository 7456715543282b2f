# B5513. A `Follower` left the true chain for a stale node's dead branch

**Fixed.** A stale node takes no subscriber back from a block that it has never seen.

## How it showed

A model, as a tester, found it on real processes. One of a mirror's two nodes was cut off across a reorg, and was stale. The other restarted. The mirror went from block 51 back to block 12 of the dead branch, and showed a removed payment for 10 s.

## Cause

A node resumed after the first listed block on its own chain, however old that chain was. Events say nothing of staleness or weight.

## Fix

It gives `-32001`, so a `Follower` tries the next node. Weights in events were the other option, but a `Follower` is given only hashes and heights at its start.

## Test

`rpc.TestAStaleNodeTakesNoSubscriberBackFromABlockThatItHasNeverSeen` was seen to fail without the fix.

## Cost

On a chain that has stopped, a subscriber whose last block has lost, and which its node does not hold, waits until blocks come again. A node that is cut off but not yet stale still resumes it.
