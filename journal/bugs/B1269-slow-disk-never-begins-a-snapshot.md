# B1269. On a fast chain, a node with a very slow disk never began to fetch the state

## How it showed

It is the rest of `B403` of [the known ways to fail](../fates.md), and was foreseen in [that fix](B403-chunks-ahead-of-the-disk.md) but not run. A developer (a model) wrote the test.

A new node with a checkpoint has fsyncs of 8 s. A block comes every 100 ms, and finality follows ten blocks behind. After five minutes the node was still at block 0 (simulated), against P41.

## Cause

The first chunk was asked for only while the finality on the node's disk was within 64 blocks of the highest certificate. More than that became final during each commit.

A slow link had the same effect. The first chunk had to be within 64 blocks of finality when it was checked, so every answer was too old if more became final while it travelled.

## Fix

The node asks once its headers in memory reach that far. And the lowest height for a first chunk is fixed when the first one of a final block arrives, so the answer to any later request is new enough.
A hostile server gains nothing by that: the chunk that it may send later is one that would have been taken at that moment.

A slack of 6,400 blocks also passed the first test, but would let such a server add as many to every download.

There was a third cause. Downloads run for the first second of a commit, unless its batch has waited for the last one and has over 128 headers. That counted the headers of new blocks and the marks of finality, which no pause stops.
So with commits of 24 s the node never asked for anything again. Only headers that were fetched now count, so the rule holds at any rate of blocks. A limit of 1,024 had been tried, and only moved the problem.

Five seeds of six now have the state after 185 to 221 s, where one had within five minutes. The sixth draws commits of 30 to 70 s, and is rolling its state forward when the run ends. A start from a checkpoint takes about eight commits in a row.

## Tests

`steady.TestASlowDiskGetsTheStateOfAFastChain` has its fsyncs of 8 s again. It, `saver.TestOnlyFetchedHeadersKeepDownloadsPausedFromOneSlowCommitToTheNext` and `stages.TestASnapshotBeginsThoughFinalityOutrunsEveryChunk` failed without their fixes.

## Cost

None was found.
