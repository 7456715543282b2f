# B1262. A node that was once dialled from outside never punches holes again

**Open.** Only a restart makes the node find out that it is now behind NAT.

## How it showed

It is the second case of `K52` of [the known ways to fail](../fates.md), and was known only by reading. A developer (a model) wrote the test.

One peer dials a node and leaves. Nobody can dial it afterwards, as when a router's port mapping lapses. Half an hour later the node still reports that it is reachable, and has punched no hole.
It keeps the peers that it dials, but has none behind NAT. P45 says that a node behind NAT takes full part.

## Cause

`reachability.dialledFrom` sets `proved` and `provedOutside`, and nothing clears them. The first ends all requests for dial-backs, and the second ends hole punching.

## Fix

None has been tried. The proof should lapse unless an inbound peer or a dial-back renews it. Peers that deny dial-backs must not thereby make a reachable node withdraw its port.

## Tests

`peerset.TestANodeThatCanNoLongerBeDialledPunchesHoles` fails, and was seen to pass without the one visit. It has not been run on real processes.
