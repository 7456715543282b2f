# B29. A publisher that Sybils surrounded never looked for the network

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

The sequencer's node could not be dialled, and its honest bootstrap was down for its first 30 s. Sixteen Sybils took its slots and passed nothing on. The chain stopped for everyone else, for good.

## Cause

A node went back to its bootstraps only if it had few peers or a stale tip. The publisher's tip is never stale, and no rule kept a peer for lacking the node's blocks.

## Fix

The [patrol](../../internal/peers/peerset/bootstrap.go), which is now [part of the search](../one-search.md). Whatever its tip is like, a node visits its bootstraps in turn: about every ten minutes, every minute or more while its head is old, and every 20 s if it publishes.
It gives a random slot to one whose weight differs from its own by more than its head has gained in the last 15 to 30 s, in either direction ([B162](B162-seconds-late.md) has since narrowed that). So the nodes that a hidden sequencer pins do the same, at the slower pace.

## Tests

`TestAContentNodeStaysWithABootstrapOnlyIfTheirChainsAreFarApart`. The first case, `TestASurroundedPublisherLooksForTheNetwork`, now passes.

## Cost

One handshake and one list of addresses for each visit: by calculation under 1 Mbit/s at each of three bootstraps for 16,000 nodes, and ten times that in the first minutes of a halt.
A bootstrap that lies about its weight wins one random slot. A node that is catching up takes an inbound slot at a bootstrap.

## Review

Someone who did not write the fix tried to break it, among scripted peers, and found [B161](B161-blocked-dials.md) and [B162](B162-seconds-late.md). The load of thousands of visitors on a bootstrap was not measured.
