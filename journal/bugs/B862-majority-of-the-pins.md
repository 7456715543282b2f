# B862. A signer that heard one of its two pins replaced a standby's blocks

## How it showed

Found by the reviews of [B721](B721-first-peers-word.md) and [B722](B722-signing-on-an-isolated-node.md), on real processes.

A signer's node was cut off together with one of its two pins, or heard the second 8 s after the first. It was not `settling`, and the signer replaced a standby's confirmed blocks.

## Cause

Any one peer counted as the network, even one that was cut off too.

## Fix

A node that has pins is `settling` unless more than half of them have told it their tips and have been heard in the last 10 s, and for 5 s after that. A pin that has been silent for 7 s is asked for its status.
Two nodes with the same pins can then not both sign on different sides of a cut. Pins are the operator's choice, so strangers cannot stop the signing by this rule.
A node without pins still needs any one peer, since liars can be most of those. What that leaves is in [B866](B866-signing-beyond-a-cut.md).

Promise 5 says that no step needs a majority of peers. It is about following the chain, which still needs none. For signing, P68 puts no rival before availability, and `AllowIsolated` is the way out.

**With two pins, the restart of either must pause the chain.** The node sees the same as in a cut that leaves it one. A goodbye does not help, since the pin can come back on the other side.

## Tests

`sequencer.TestASignerDoesNotOpenOnTheWordOfOneOfTwoPins` and `TestASignerThatIsCutOffWithOneOfTwoPinsWaitsForTheOther` (a long test), with real nodes, which failed before. `TestASignerWithTwoOfThreePinsGoesOn` holds the other side.
On real processes both cases replaced two confirmed blocks before the fix, and none after it (one run each).

## Cost

The chain stands still while half of the pins or more are away, until they are back, are taken out with `tessel peers remove`, or the sequencer is opened with `AllowIsolated`.
A pin that was added at run time counts too, and so does a dead signer's node that a standby's node has pinned.

Each pin in turn was stopped for 1 s, on real processes. With two pins, the gap between blocks rose from 2 s to 7 s each time; it did not before the fix. With three it stayed 2 s. The guide now asks for three.

## Review

A tester who did not write the fix reran both cases on real processes, once each, and no block was replaced. Both tests fail if one pin is taken for a majority.

With three pins no gap between blocks was above 2.1 s while each was killed and restarted in turn (two runs), or one was frozen for 45 s (one run). With two, a restart gave the 7 s that the Cost states.
A node does not count itself. So if the signer's node is one of three that share a `--pin` list, it has two pins, and the chain stopped when another was stopped.
