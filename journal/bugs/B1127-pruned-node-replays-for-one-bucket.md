# B1127. A pruned node without a checkpoint replays the chain for one bad bucket, if finality has passed its head

**Open.** It fetches and replays every block, or waits if no peer has them, until its operator gives it the checkpoint that it names.

## How it showed

Report `record/24`, known as `B58` (a). Found by a tester (a model), on real processes. P71 allows the replay, but P13 and P18 promise more.

## Cause

Without a checkpoint a node must check every root from block 0 (P3, P7). Peers have the state only from their finalized block up. Once that is above the node's former head, they have the lost part at no block whose root the node has checked.

## Fix

None. The report proposed to fetch the part at a later block, and go on checking the roots of the rest. That cannot work. Each root between needs the lost part's hash at that height.
If two of its keys are overwritten at different heights, the hash between them depends on the old value of the second, which neither the later chunk nor any kept diff holds.
Only the pruned block that wrote it does. So the node must either fetch old blocks, which it does, or pass over roots, which only a checkpoint allows.

A later chunk would do for a part that no block has written since. That was not built. It would often help a large state after a short outage, and seldom a small or busy one.

Nothing sound is deleted meanwhile: the node keeps it in `incoming/`, and its status names the `--checkpoint` that finishes the repair at once.

## Tests

`TestBugAPrunedNodeWithoutACheckpointReplaysIfFinalityPassesItsDamagedState` is expected to fail.

## Cost

None, as nothing has changed.
