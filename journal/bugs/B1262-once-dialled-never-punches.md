# B1262. A node that was once dialled from outside never punched holes again

## How it showed

It is the second case of `K52` of [the known ways to fail](../fates.md), and was known only by reading. A developer (a model) wrote the test.

One peer dials a node and leaves. Nobody can dial it afterwards, as when a router's port mapping lapses. Half an hour later the node still reports that it is reachable, and has punched no hole.
It keeps the peers that it dials, but has none behind NAT. P45 says that a node behind NAT takes full part.

## Cause

`reachability.dialledFrom` sets `proved` and `provedOutside`, and nothing clears them. The first ends all requests for dial-backs, and the second ends hole punching.

## Fix

A node that nobody has dialled for ten minutes asks for dial-backs again. If none has come after four and a half more, it punches holes, and reports that it does not know whether it is reachable. It goes on telling its port, so peers that deny dial-backs gain nothing by that.

## Tests

`peerset.TestANodeThatCanNoLongerBeDialledPunchesHoles`, which was seen to fail without the fix. It is among scripted peers.

## Cost

One dial-back in ten minutes, for a node that has no new callers.
