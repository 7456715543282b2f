# B14. A halt was reported before it was saved

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Of 120 nodes that were stopped as soon as they said `halted`, 14 were not halted at their next start.

## Cause

The status showed the halt at once, while the conflicting certificate waited for a commit, and a stop dropped whatever waited. The same held for runs that contradict each other, and for the mark on an invalid final block.

## Fix

A halt takes a `saver.Barrier`. The node refuses queries at once, as `syncing`, and says `halted` only when all that was queued then is durable. A start does not open its port while a barrier is pending.
A clean stop writes the commits that are still queued (`Stages.Close`).

## Tests

`TestAHaltThatHasBeenReportedOutlivesACleanStop`, `TestEveryKindOfHaltIsReportedOnlyOnceAPowerCutWouldKeepIt` and `TestACleanStopSavesWhatIsQueued`.
The outside check's `conflict`, which showed it, passes: 45 stops of 45.

## Cost

`halted` shows up to two commits later, and a stop can take two commits longer.

## Review

Someone who did not write the fix read each way to a halt against the barrier, and the clean stop. Those held. A halt was still forgotten with the newest log, which is [B121](B121-lost-certificate.md).
