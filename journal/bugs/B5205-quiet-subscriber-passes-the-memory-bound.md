# B5205. A subscriber that does not read took a node past its memory bound

**Partly open.** At a full block every 100 ms, a subscriber that does not read can take the sequencer's own node past a small `--memory`. A hidden one is safe from strangers.

Kind: lesser. Promise: P50.

## How it showed

Report `net/05`, found by a model, as a tester, on real processes. With `--memory 64MiB` a node took 450 MiB, against a bound of 320.

## Cause

A chunk that a node has rebuilt or published keeps its whole segment alive. It could wait in a peer's queue for 12 s, while the window, which alone counts that memory, holds 3 s of such a chain.

## Fix

When the window drops a block, it recalls that block's chunks from every peer whose queue has not drained for 2 s. That covers streams and datagrams. The script's node now peaks at 276 MiB.

A publisher does not do so, since what waits there may be the only copy. Three ways were tried on seed 7 of the streamed `group-failover`: always, for inbound peers only, and only while the uplink has no backlog. Each left a block 8 s late or worse, against 2.9 s.
Its window holds only 2 s there. Left to try: copy a waiting chunk out of its segment, and charge the copy to the peer.

## Tests

`relay.TestNoChunkWaitsForASubscriberOnceItsSegmentHasLeftTheWindow` was seen to fail without the fix. `relay.TestNoChunkWaitsAtAPublisherOnceItsSegmentHasLeftTheWindow` is expected to fail.

## Cost

At that pace, a child that is over 3 s behind loses the chunks that waited for it, and fetches those blocks.
