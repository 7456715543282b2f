# B1267. A crowd that drains a node's only honest peer keeps the node from the tip

**Open.** A crowd that drains a node's only honest peer keeps the node from the tip. The node falls ever further behind for as long as the crowd stays.

Kind: behind. Promise: 5: P41, P42.

The node falls ever further behind for as long as the crowd stays.

## How it showed

It is `K74` of [the known ways to fail](../fates.md), and was stated in the threat model. A developer (a model) wrote the test.

A node's only honest peer has an uplink of five times the chain's rate. Twenty liars ask that peer for every block, and pass nothing on.
After two minutes the node was 78 to 104 s behind, and refused queries for nearly all of the last minute, on three seeds of three (simulated). Without the liars it was at most 1.2 s behind.
With ten times the rate and forty liars it was up to 15 s behind, on one seed. This breaks P41 and P42.

## Cause

The peer cannot tell the node from liars that behave like it, so it gives each an equal share of its uplink ([the attack](../attack-catalogue.md#what-is-not-defended)). That share is below the chain's rate.

## Fix

None is possible without trust between the two. The liars can run the node's own code, and discard what they get. The peer then sees 21 askers that are alike, and its uplink carries five at the chain's rate.
Whatever its rule, 16 get less, and the honest one may be any of them. Having each forward a part does not help, since the liars can vouch for each other.
A pin is such trust.

## Tests

`steady.TestACrowdAtItsOnlyHonestPeerDoesNotKeepANodeFromTheTip` is expected to fail the promise. It requires that the node keeps advancing, and is at most 118 s behind after two minutes.

## Cost

None, since no fix is in the code.
