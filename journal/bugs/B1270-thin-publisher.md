# B1270. Behind a thin publisher, runs of large blocks leave some nodes over 6 s behind

**Open.** A few nodes are up to 8 s behind, and may refuse queries for a second.

## How it showed

It is part of `K47` of [the known ways to fail](../fates.md), and had been seen in simulation. A developer (a model) wrote the test.

In `stalls/07-thin-publisher` the publisher's link has under six times the chain's mean rate, and runs of large blocks nearly fill it.
With 256 blocks, 2, 0 and 5 of 75 nodes failed in the last minute on seeds 1 to 3. The worst were 7.7, 5.6 and 7.6 s behind (simulated), against P42. The publisher never failed to recover.

## Cause

It has not been traced. It may be that of [B40](B40-runs-of-large-blocks.md).

## Fix

None has been tried.

## Tests

`steady.TestNodesStayAtTheTipBehindAThinPublisher` fails. It is marked as failing only sometimes, since the margin is small and any change of policy draws the run anew.
