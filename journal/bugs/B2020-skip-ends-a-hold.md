# B2020. A node that skips ahead refuses the block that it was holding for a copy of its state

**A limit.** [A skip ends a scan or a copy of the state](../../docs/limits.md#a-skip-ends-a-scan), with an error that says so.

The caller used to get `-32001`, which told it to ask again, and never a wrong answer.

## How it showed

Report `t-last`, of [the last check](../last-check.md). Found by a tester (a model) that checked its record against every promise, once in 1,800 checks, on real processes.
A node far behind its pruned peers had served a chunk of its finalized block. It then began to [skip ahead](../../docs/storage.md#skipping-ahead), and refused the next: "not live: syncing: fetching the state".

Another tester (a model) repeated it by script in two runs of two, and saw the skip end a scan too (`u-record/01`; P96, N83).

[The manual](../../docs/rpc.md) says that `tessel_getStateChunk` holds that block for two minutes after each call, and is `-32001` only if the node has halted or has no sound state (N58).
By reading, `tessel snapshot save` then fails, and a signer's copy gives up that block for a later one.

## Cause

The old state is still on disk, and sound. But `storage.OnDisk` has only one state open at a time, so a skip closes it. The new state then replaces its files.

## Fix

A skip now ends every hold, and the next call for such a block gets `-32004` with the reason. To go on serving it was not tried, since neither way is both small and safe.

- Putting the skip off while a block is held would let any caller of `tessel_getStateChunk` keep the node behind for good, against P43.
- Serving from the old state needs two open states within the bound on memory, and the old files must outlast their replacement.

## Tests

`TestASkipEndsAScanWithAnErrorThatSaysSo` holds the limit, and failed with the old refusal.

## Cost

None.
