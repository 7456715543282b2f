# B5208. A congested far region held up the nodes beside the sequencer

**Fixed.**

## How it showed

Report `net/01`, found by a model, as a tester, on real processes. Thirteen nodes were behind 2 Mbit/s, and three beside the publisher fell 18 to 54 s behind. With the fix of B5200 they fell 32 s behind, in one run.
`scenarios/stalls/congested-region.yaml` shows it in the simulator.

## Cause

Near peers take their chunks at once, so for most of each interval only far ones report. Their connections began in the link's queue, so they showed losses and no delay, as behind a policer.
The uplink's estimate, which paces all that the node sends, fell from over 100 Mbit/s to 0.4. The verdict on a shared link did not help, since it counts only peers that the node dialled, and a bootstrap has dialled few.

## Fix

While over two thirds of the far peers, and three at least, lose over 35% of their pieces and at least two near ones are spared, nothing that far peers report enters the estimate (`datagram/choked.go`). That ends when the near peers suffer too.
The script of `net/01` then passed on real processes, in its one run.

A mark on each lossy peer was tried first. It came and went with one lost piece at a near peer, and the estimate still collapsed on two seeds of two. Leaving out only the losses was not enough either, since slow answers lower the estimate too.

## Tests

`datagram.TestLossesThatSpareTheNearPeersAreNotTakenForTheUplinks` and `steady.TestACongestedRegionDoesNotHoldUpThePublishersNeighbours` failed without the fix.

## Cost

Two liars that are nearer than all honest peers can hide an uplink that really overflows. Each connection then limits what it loses by itself. That attack has not been run.
With one near peer or none, or if a third of the far ones are clear, the estimate falls as before.
