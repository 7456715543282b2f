# B980. An old block from a peer passes for new, however far ahead it is dated

**Open.** It takes a wrong clock, the node's or the sequencer's.

## How it showed

Found by a tester who reviewed [B940](B940-saved-head-dated-ahead.md), on real processes, in 2 runs of 2. Two blocks were dated two hours ahead. A node saved the first, and was stopped. The chain went on by 100 blocks, which became final.
The node was started with one peer, which was cut off at the second. It went live there, passed `/readyz`, and answered with the old value and `stale: false` under `maxAgeMs: 1000`. With right dates it stayed `syncing`.
A node also went live on such blocks when it fetched them again after `tessel db unwind` (one run).
And a copy that had lost its blocks went live at the first new head, though its final block was such an old one (one run). That is the case of [B08](B08-answers-from-the-past.md), with the wrong clock on the sequencer.

Promise 3 wants a head that was signed after the start. It lets a wrong clock keep a node `syncing`, but not make it answer. B940's page names this limit.

## Cause

A block that the node has never heard of is judged by its date alone, and no date is too far ahead. `liveness.clockIsBehind` sees the difference, but counts only after a loss.

## Fix

None has been tried. A starting node could refuse while its head is dated more than `--max-head-age` ahead of its clock. That would bound the error, but a sequencer whose clock is ahead would then keep every starting node from answering.
It would not close the case: an old block that comes just at its date looks exactly like a new one.

## Tests

`TestBugAnOldBlockThatIsDatedHoursAheadPassesForNew` is expected to fail. `TestRightlyDatedBlocksFromBeforeAStartAreNotNew` is its control.

## Cost

None.
