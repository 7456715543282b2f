# B1270. Behind a thin publisher, runs of large blocks leave some nodes over 6 s behind

**Open.** Behind a thin publisher, runs of large blocks leave some nodes over 6 s behind. A few nodes are up to 8 s behind, and may refuse queries for a second.

Kind: behind. Promise: 5: P42.

A few nodes are up to 8 s behind, and may refuse queries for a second.

## How it showed

It is part of `K47` of [the known ways to fail](../fates.md), and had been seen in simulation. A developer (a model) wrote the test.

In `stalls/07-thin-publisher` the publisher's link has under six times the chain's mean rate, and runs of large blocks nearly fill it.
With 256 blocks, 2, 0 and 5 of 75 nodes failed in the last minute on seeds 1 to 3. The worst were 7.7, 5.6 and 7.6 s behind (simulated), against P42. The publisher never failed to recover.

## Cause

In a trace of seed 1 the late nodes had thin uplinks and idle downlinks, and held 27 to 30 of a segment's 32 chunks for seconds. They and their neighbours took their region for a site behind a full link, and so waited before they pulled or fetched from anyone else.

## Fix

None.

| Tried, and dropped | Nodes that fail | Worst lag, s |
|---|---|---|
| Nothing, seeds 1 to 3 | 9; 4; 2 | 8.4; 8.0; 8.2 |
| The last few chunks of a late segment are pulled whatever the budget, if the downlink has room | 0; 5; 9 | 5.6; 7.8; 6.4 |
| No block is fetched as well for 2 s after the downlink was full, seed 1 | 3 | 7.6 |
| No node ever believes in a shared link, seed 1 | 0 | 4.0 |

The last is no fix, since real sites need that belief, and it took the median lag from 0.4 s to 1.7. It shows where to look.

[A later attempt](../five-stalls-and-a-crowded-site.md) traced more of the cause, and has a fix that is not yet safe.

## Tests

`steady.TestNodesStayAtTheTipBehindAThinPublisher` fails. It is marked as failing only sometimes, since the margin is small and any change of policy draws the run anew.

## Cost

None, since no fix is in the code.
