# B1269. On a fast chain, a node with a very slow disk never began to fetch the state

**Partly open.** A node can still stay at block 0 if over 128 blocks come during each of its commits.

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

Headers that pile up during a commit still pause downloads, beyond 128 of them (`maxTrickleBytes`). The simulator now charges three fsyncs for a commit, and with 8 s for each, five seeds of six stay at block 0. With 1,024 one of six did. That only moves the limit, and leaves more unsaved, so it was not kept.

## Tests

`steady.TestAnEvenSlowerDiskGetsTheStateOfAFastChain` is expected to fail. `steady.TestASlowDiskGetsTheStateOfAFastChain` was marked as failing, and passes with commits of 16 s. That is near the limit, and it has failed on other draws. It asks only that the head leave block 0. `stages.TestASnapshotBeginsThoughFinalityOutrunsEveryChunk` was seen to fail without the fix.

## Cost

None was found.
