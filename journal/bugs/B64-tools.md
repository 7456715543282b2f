# B64. Two tools gave the wrong verdict, and a node skipped without asking

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

- `db check` failed on a sound directory in the middle of a snapshot.
- `db import` of older history into a node with a checkpoint exited with 0, and did nothing.
- A node far below its checkpoint skipped ahead without having asked for its next block.

## Cause

The check scrubbed a state that has no root yet. The import took any file that ends below the head for one that it already had. Headers were linked only from the checkpoint down, so the next one was not asked for in time.

## Fix

The check leaves an unfinished snapshot to the node, which checks its root at the end. It also no longer misses the header of a checkpoint that has yet to come.
An import that saves nothing, and whose last block is older than those that the node keeps, is an error that says so. A node whose next block is overdue asks for the headers after its head first (`headers.Stage.SeekNext`).

## Tests

`TestADirectoryInTheMiddleOfASnapshotCanBeChecked`, `TestACheckpointWhoseHeaderHasYetToComeIsNotDamage`, `TestAnImportOfBlocksThatTheNodeDoesNotKeepSaysSo` and `TestANodeFarBelowItsCheckpointAsksForItsNextBlockBeforeItSkips`.

## Cost

Such an import exits with 1. `db check` does not read the chunks of an unfinished snapshot.

## Review

Someone who did not write the fix read the changes to `check` and `import`, and found nothing.

## Review of the skip

Someone who did not write the fix read how the next block is asked for before a skip, and found no fault there. The wait also ran out while the node's own disk had stalled: [B111](B111-needless-skips.md).
