# B1269. On a fast chain, a node with a very slow disk never begins to fetch the state

**Open.** It stays at block 0 while a commit takes longer than about 64 blocks do.

## How it showed

It is the rest of `B403` of [the known ways to fail](../fates.md), and was foreseen in [that fix](B403-chunks-ahead-of-the-disk.md) but not run. A developer (a model) wrote the test.

A new node with a checkpoint has fsyncs of 8 s. A block comes every 100 ms, and finality follows ten blocks behind. After five minutes the node is still at block 0 (simulated), against P41.
So it was after three minutes with fsyncs of 1 s and a block every 20 ms. With fsyncs of 4 s and 100 ms, or 8 s and a block a second, it got the state, though it did not stay live.

## Cause

The first chunk is asked for only while the finality on the node's disk is within 64 blocks of the highest certificate (`slackBlocks` in `stages/snapshot`). More than that become final during each commit.

## Fix

None has been made. With a slack of 6,400 the test passes, but that limit also bounds the blocks that a hostile server can add to the download. It should count from the certificate that was known when the last commit began.

## Tests

`steady.TestASlowDiskGetsTheStateOfAFastChain` fails. `TestASlowDiskGetsTheStateOfASlowChain` passes. They ask only that the head leave block 0.
