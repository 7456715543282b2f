# B245. A node that had just fetched its state kept no record of its head

## How it showed

Found by a reviewer of the fix of B08.

In the review of [B08](B08-answers-from-the-past.md), in the stages' harness. A node fetched its state under a checkpoint and answered at block 30, on a chain that had stopped.
One header on its disk was then damaged. With `--allow-stale-start` it answered at 29.

## Cause

The tip is recorded by the commits that save blocks, and only once there is a state. The blocks above a snapshot are saved while it is being fetched, and are then applied with no commit.
So the tip was missing, or was that from before a skip, until the next block or certificate.

## Fix

A node is never live at a head that is better than the tip on disk. If no other commit will record it, it makes one (`KeepTip` in `liveness/floor.go`).
A start that finds saved blocks beyond the tip records them before it does anything else (`RaiseTip`).

## Tests

`TestANodeThatHasFetchedItsStateRecordsItsHeadBeforeItAnswers` is the first case, and fails without the fix. The stages' harness now checks the rule after every change in every test, and without the fix at least twenty fail.

## Cost

One more commit before the first answer after a snapshot. It was not measured.

## Review

Someone who did not write the fix read `KeepTip` and `RaiseTip`, and cut the power and killed the node at every fsync of damaged starts, under the harness's check of the rule. They found nothing wrong with it.
