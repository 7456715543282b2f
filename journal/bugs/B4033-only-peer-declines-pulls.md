# B4033. After a move between transports, a node with one peer gets blocks 4 to 5 s late

**Fixed.** It waited for chunks that its only peer had declined to send.

## How it showed

The author of the moves saw it once in a run. An independent tester, a model, added latency: with round trips of 80 to 140 ms it came after most moves, to TCP as well, and for up to five blocks.

## Cause

A new connection has few stripes, and little credit for pulls. A stalled block is fetched early only if it is cheap by the node's estimate of its uplink, which a node that serves nobody hardly measures. So each block waited for the whole 4 s.

## Fix

A block is fetched once it has stalled and the only peer has declined a pull of it. [The trial](../trial-of-operators-networks.md) has the figures.

## Tests

`TestABlockIsFetchedOnceTheOnlyPeerHasDeclinedTheRestOfIt` in `internal/relay`.
