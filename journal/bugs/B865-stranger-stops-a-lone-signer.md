# B865. One stranger that joins a lone node and leaves stops its sequencer

## How it showed

Found by the review of [B722](B722-signing-on-an-isolated-node.md), on real processes, with the default settings. It lasts across restarts.

## Cause

P68 asks for it: a sequencer signs nothing on a node that knows of other nodes and has heard none.

No rule in the node can lift that without bringing back [B861](B861-not-the-first-node.md). Take a stranger that joins, gets the blocks and leaves, and a standby's node that joins, gets the blocks and is then cut off or restarted elsewhere.
The node receives the same bytes in both cases, and must not sign in the second. Only the operator knows that there is no standby, and `AllowIsolated` says just that.

## Fix

The behaviour stays. The error now says what the node is missing, and to open with `AllowIsolated` if this is a chain's only node. [The guide](../../docs/launching.md) starts a first node's sequencer that way.
A node that has a pin is not affected by strangers.

## Tests

`sequencer.TestTheRefusalOfALoneNodeSaysWhatToDo`. On real processes the example sequencer ended with that error after the stranger had left, and went on with `-allow-isolated`.

## Cost

A chain of one node that strangers can reach needs `AllowIsolated`.

## Review

A tester who did not write the change agrees with the argument: a standby's node need send nothing that a stranger's does not, so only the operator can tell them apart.
On real processes the error and `-allow-isolated` worked as described. Followed as written, the guide's chain went on after its second node had left, and the devnet ran and came back after a stop.
