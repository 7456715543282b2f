# B5605. A UDP policer a little above the chain's rate is never left

**Open.** Behind a policer that allows UDP only a little more than the chain needs, a node stays one to three seconds late, though TCP would be on time. `doctor` may not say why.

Kind: lesser. Promise: 5: P42.

## How it showed

It is `K22` of the ways to fail that were known at `695a081f`. A model, as a tester, [policed a real node](../trial-of-operators-networks.md) to 5.7 Mbit/s, on a chain of 4.2. Its median lag was 1.15 s and the worst 2.7, where TCP gives about 0.1.
Behind a tighter policer the node does move, but each later try of QUIC can hold a block up for 2.5 to 3.7 s.

## Cause

A trial of TCP begins only once the node has lacked 3 s of the chain for a while (`behindAfter` in `peerset/transports.go`). It is won by taking in half as much again, which a node that gets every block never does.

## Fix

None yet. A trial at the tip would have to compare lag, and not bytes.

## Tests

`peerset.TestAPolicerALittleAboveTheChainsRateIsLeft` is expected to fail. `TestPeersMoveToTCPWhileUDPIsPolicedAndComeBackAfterwards` holds the tighter case, and bounds the tries of QUIC. No test shows their stall.

## Cost

None.
