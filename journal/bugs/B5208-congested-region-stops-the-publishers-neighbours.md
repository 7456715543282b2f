# B5208. A congested far region holds up the nodes beside the sequencer

**Open.** If most of the publisher's peers are behind one link that carries less than the chain, the nodes that do not cross it fall up to a minute behind too.

Kind: behind. Promise: 5: P42.

## How it showed

Report `net/01`, found by a model, as a tester, on real processes. Thirteen nodes were behind 2 Mbit/s, and three beside the publisher fell 18 to 54 s behind. With the fix of B5200 they fell 32 s behind, in one run.
`scenarios/stalls/congested-region.yaml` shows it in the simulator.

## Cause

Near peers take their chunks at once, so for most of each interval only far ones report. Their losses and delays pass for the uplink's, whose estimate falls from 87 Mbit/s to under 2, and paces all that the node sends.
In the simulated trace `FullBeyond` is never set. The publisher then counts as overloaded, the near nodes fetch, and the estimate recovers. Each return to dealing lowers it again.

## Left to try

Before an uplink's estimate falls, have a peer that was clear confirm the queue or the loss. Pace the others by a bucket of their own, and deal 32 stripes on the clear side.

## Test

`steady.TestACongestedRegionDoesNotHoldUpThePublishersNeighbours` is expected to fail.
