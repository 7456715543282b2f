# B266. On a very slow downlink the relay's chunks keep a node from a large block for good

**Open.** A node whose downlink is no wider than what the relay sends it, and that lacks a block which takes that link many seconds, stays at the block before for as long as the chain runs.
With tiny blocks every 2 s the relay takes about 24 kbit/s, which is over ten times the chain's rate. No answer is wrong. A downlink of twice what the relay takes avoids it. No fix has been tried yet.

## How it showed

Found by the outside check.

In the outside check's `slow-relay`, with real processes, TCP alone, one peer and a proxy that throttles, once [B265](B265-slow-tcp-peer.md) was fixed. At 16 and 24 kbit/s the answer with a full block stood at under 180 KB after seven minutes,
and all that came were chunks of blocks that the node could not yet apply. At 48 kbit/s they took half of the link. The simulator shows it too, with UDP and without.

## Cause

Chunks go before history. By reading, a node leaves the relay for its backlog only if a whole answer has come in the last 5 s (`supplied` in `fetch/drift.go`), so that peers which supply nothing cannot make it leave. Here none can come until it has left.

## Fix

None yet. The bytes of an unfinished answer could count, for a trial of bounded length, if the node's link is full. They must not let peers that drip keep it out of the relay.

## Tests

`steady.TestBugTheRelayKeepsANodeOnASlowDownlinkFromALargeBlock` is simulated, and is expected to fail. Its scenario failed on each of seeds 1 to 5, and passed at 48 and 64 kbit/s on seed 1.

## Cost

None yet.
