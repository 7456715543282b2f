# B5604. Where CPU is short, the brief's failures take many times their limits

**Open.** Nodes with little CPU to spare need up to a minute to follow a reorg of 20 full blocks, not 10 s, and a herd that rejoins through one needs up to two.

Kind: behind. Promise: 5: P47.

## How it showed

It is `K19` of the ways to fail that were known at `695a081f`. On [1,000 real nodes](../../results/network.md), ten to a machine, a betrayal amid a reorg took 57 s. The last node of the herd took 112 s, where `28fb20fa` took 59.
In the first run the checker also said that a starved node still refused queries after 11 s without block data.

A model, as a tester, starved 8 to 30 real nodes. A reorg took 14 to 115 s, and the 112 s against 59 did not repeat. That alarm did, at three of 120 simulated nodes, when a third of the machines had a twelfth of the speed. No answer was wrong.

## Cause

A node applies the new branch with the CPU that the running chain leaves it, so the time grows much faster than the shortage. The only waste that was seen, [a second copy of late blocks](B5800-a-starved-node-took-blocks-twice.md), has been ended.

The alarm was not traced. The node stops a refusal's time for any slow job of its own, as P25 allows, while the checker excuses only slow commits. So it may be the checker's mistake.
With [B5600](B5600-a-thin-link-passed-for-withholding.md)'s fix the same scenario raised none in one run, but the checker now also excuses time in which chunks come.

## Fix

None yet.

## Tests

`steady.TestNodesThatAreShortOfCPUFollowAReorgInTime` simulates 36 nodes, none of which is a second late without the reorg. With it the last takes 24 s, so the test is expected to fail. Its bound is that all have every block by the end. It does not show the alarm.

## Cost

None.
