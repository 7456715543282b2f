# B947. In a very long stall of finality, a submitted block could be confirmed before it was saved, or refused though it was

## How it showed

Found by a tester, by reading. It needs more blocks above finality than memory holds, so that there is a trunk.

- A rival block was submitted just above the tree's root. The head moved on, and the root slid over that height, before the block's commit. The node confirmed it, though it was not on disk (P67). A block that had been dropped for lack of room would be confirmed in the same way. Shown in a test, not on real processes.
- A block was submitted below the root, and a reorg took the root down before the answer. The node saved it, and said that it had no room for it. That is why `trunk-hole` in the outside check failed in 3 of 4 runs at `13df39dc`.

The second was at first put down to the check, since [a block may be put off](../../docs/rpc.md#submitting) for lack of room. But that is allowed only of a block that the node does not hold.

## Cause

A block is submitted in one turn, and its fate is asked in later ones. `FateOf` took a height below the root to mean that `SubmitBelowTree` had saved the block, and any other to mean that it had not. The root can move either way between the turns.

## Fix

The caller remembers which way the block went in, and tells `FateOf`. One that was taken below the tree is confirmed once its commit has returned, wherever the root is then.
One that went to the tree, and whose height has since left it, is submitted again within the same call.

## Tests

These in `internal/stages` fail without the fix:

- `TestABlockAtAnyDepthIsNotCalledSavedBeforeItIs`
- `TestABlockAtAFoldedHeightIsConfirmedThoughAReorgLowersTheHead`, which also sees the node apply that block later.

No test drives the loop in `Node.SubmitBlock` that submits again.

`trunk-hole` is unchanged. It passed 8 of 8 runs on real processes, with a build that also printed each fate. In three of them the root went down during a submission (of blocks 9, 10 and 20), which was confirmed. No block was dropped for lack of room.

## Cost

A block that the root passes while it waits may be written twice.

## Review

Nothing broke. Both tests fail with the old `FateOf`. The one existing test that changed only passes the new argument.

On real processes, a node had 66,200 blocks above finality, and `strace` delayed each write and sync by 25 ms. Six rivals at a time were submitted within a few blocks of the root, while the head advanced. Each one that was confirmed was at once looked for in the block log.

- All 1,950 were confirmed and were there, and none took 10 s. After 13 kills in all, the node reorganized to the one rival that was given a heavier child, in each of two runs.
- A build that also printed `Passed` went round the loop in `Node.SubmitBlock` 127 times in 600 submissions, with no failure.
- Without the fix, 2 of 600 were confirmed before they were in the log. So the first case does show on real processes.
- With certificates at the same heights too, 852 rivals were confirmed and were there, and 198 were refused as ruled out. None was confirmed at or below a height that had been confirmed as final. All 700 blocks of the head's chain that were submitted again were confirmed.
- `trunk-hole` passed once more.

Only read: a block that was taken below the tree is never `Passed`, so the loop goes round a third time only if a reorg lowers the root between two turns. No test in CI drives that loop.

## Since then

This fix has been replaced by [a folded tree](../folded-headers.md), with a share of `--memory` ([B931](B931-headers-beside-a-crowd.md)).
