# B670. A node that had lost all but its stamp files answered at block 0

## How it showed

Found by a reader of the rule of [B08](B08-answers-from-the-past.md#the-stamps). A node lost `blocks/`, `blocks.tail` and `state/`, and kept a stamp file. It reported nothing, and with `--allow-stale-start` answered at block 0.

## Cause

The stamp files were only asked whether a record was the latest. That they were there at all was not taken to show that there had been a store.

## Fix

A first start saves `FORMAT`, `blocks.stamp1`, `blocks.tail` and `blocks.stamp0`, in that order. So a missing tail file is a loss if `blocks.stamp0` is there, or if `blocks.stamp1` is and `FORMAT` is not. The start reports and notes that before it writes anything.
With no record left, the former head is then unknown.

`FORMAT` and `blocks.stamp1` with nothing else are what a first start leaves if it is cut short, and pass for a new node, as an empty directory does.

## Tests

`TestANodeThatHasLostAllButItsStampsWaitsForANewBlock` and `blockstore.TestAStampThatOutlivesTheTailAndTheLogsShowsALoss`, which also cuts that start at every fsync, failed before. The tests of [B610](B610-failed-first-starts.md) hold that no crash looks so.

## Cost

To start afresh, the stamp files must be deleted too, or the node waits for a new block. A lost `blocks.tail` is now reported as damage, where it was a warning. Each start syncs `blocks/` once more.

## Review

A tester who did not write the fix deleted the files in `blocks/`, with `blocks.tail` and `state/`. The real node reported the loss and waited for a new block.
But a plain `tessel db check` of that directory says "Nothing is damaged", as it is not shown the stamp files. And the loss is noted before the chain is compared, so a start with another genesis, which is refused, leaves `blocks/damage-found` where only the tail file was lost.

See [B853](B853-tools-and-a-missing-state.md) and [B854](B854-another-genesis-on-a-damaged-disk.md) for the fix. The tester ran the cases again with it, and they passed.
