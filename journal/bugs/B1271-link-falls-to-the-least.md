# B1271. A node whose downlink falls to 1.6 times the chain's rate is now and then 7 s behind

**Open.** A node whose downlink falls to 1.6 times the chain's rate is now and then 7 s behind. It is rare, and the node goes on answering.

Kind: behind. Promise: 5: P42.

It is rare, and the node goes on answering.

## How it showed

It is `K50` of [the known ways to fail](../fates.md), and had been seen in simulation ([the trials](../thin-links.md)). A developer (a model) wrote the test.

The downlinks of three nodes of twelve fall from 100 Mbit/s to 1.6 times the chain's rate. On one seed of eight, one of them was then 7.2 s behind (simulated), against P42. On the others none was over 2.2 s behind.
Nine runs with larger blocks, more nodes or streaming all passed.

## Cause

This run has not been traced. The earlier trials saw such a lag when a node first had to leave the relay.

## Fix

None has been tried. With the simulator's measured costs it shows on none of 48 seeds, whose worst lag is 3.4 s. Nothing was changed that should cure it, so it is probably only rare.
After the later fixes for B240 and B1268 it showed on none of 24 further seeds, whose worst lag is 3.6 s. So there is still no run to trace.

## Tests

`steady.TestANodeStaysAtTheTipAsItsLinkFallsNearlyToTheLeast` runs eight seeds. That all pass may fail. At most one may be late, and by no more than 15 s.

## Cost

None, since no fix is in the code.
