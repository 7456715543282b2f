# B422. `client.Follower` gave up though a node retained the blocks

## How it showed

Found by a tester of the clients, on real processes.

- Behind `deploy/nginx.conf`, two archives were cut off and a third was away for 15 s. `Next` failed for good with "no longer retained", though nothing was pruned.
- With nine pruned nodes, an archive last and a `Silence` of 1 s, it failed before it had asked the archive.
- By reading: the blocks that it named thinned out, so all could be off the node's chain or pruned while the fork was retained.

## Cause

It took `-32004` for `Silence` as proof. A node that is only behind gives the same code, and the nodes that had been asked were not counted.

## Fix

A node that may yet get the subscriber's final block says so, in the error's `data.behind`, and that answer does not count. The Follower gives up only when every node has refused a list of its newest 4,000 blocks.

It cannot know of a node that a balancer never shows it. A node on another branch counts as behind only if its head is lower than the final block, or is stale.

## Tests

`TestAFollowerWaitsForANodeThatIsOnlyBehind`, `TestAFollowerAsksEveryNodeBeforeItGivesUp` and `TestAFollowerNamesEveryBlockBeforeItGivesUp`. The tester's two cases pass on real processes.

## Cost

The RPC gains `data.behind`. A Follower that is given a first block of another chain, above every node's head, now retries until a node reaches that height.

## Review

A tester who did not write the fix broke its third case on real processes, at `daef7c8c`. With one of two nodes down, that node always got the long list and the other the short one,
since any other failure resets the count of refusals. `Next` neither returned nor failed in 45 s. With the good node alone it passed. The first two cases were only read.

That is fixed as [B511](B511-follower-and-a-dead-node.md).
