# B362. A tip whose key was retired left a damaged node without a floor

## How it showed

Found by a tester of the stamps of [B08](B08-answers-from-the-past.md#the-stamps), on real processes. A node answered at block 60, and lost its newest log. The genesis then retired the key of block 60, and the node answered at 30.

## Cause

The tip was dropped for its key, and the record was proven, so nothing held the node.

## Fix

Dropping a tip for a retired key marks it as `Contested`. With a loss, the former head is then unknown.

## Tests

`TestATipWhoseKeyIsRetiredLeavesADamagedNodeWaiting` fails without the fix, and the real case passes.

## Cost

On a stopped chain such a node needs `tessel db unwind`.

## Review

The tester who found it ran the case again on real processes, at `abbe1b2e`. The first start refused. But after a restart during that wait the node answered at 30, in 3 runs of 3.
By the code, the start had saved block 30 as its tip (`RaiseTip`) without saving that its former head was unknown.
That is [B486](B486-restart-after-a-retired-tip.md), which is fixed.

A second tester found, at `7948b889`, that the fix applies only if the start itself finds the damage. Block 57 was spoilt, and `db check --repair` or the live node found that. The key of block 60 was then retired.
The node answered at 56, in 13 runs of 13. Without the repair it held, in 5 of 5.
