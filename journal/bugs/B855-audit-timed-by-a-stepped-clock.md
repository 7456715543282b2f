# B855. The audit timed a story's waits by a clock that can be stepped

## How it showed

Found by reading, in search of the cause of one failure in [the review of B690](B690-checks-that-forbade-the-wait.md#review). There the audit said that an undamaged node still refused 20 s after a heavier branch from below finality.

**That this bug caused that failure has not been shown.** The machine's clock was at times stepped by 20 s, and such a step in the 10 s for which a node may refuse gives that very message. But there is no record of the clock in that run.

## Cause

With `--bad-signer`, the audit compared the wall clock with a deadline. A step forward ended the wait early, and the message named the limit, not the time that had passed.

## Fix

Those waits, and the wait for a process to exit, use the monotonic clock. Their limits are the same.

The record of a run without `--bad-signer` is still dated by the wall clock, since it is compared with the times in headers. A large step can make such a run fail.

## Tests

`audit.TestAStepOfTheClockDoesNotEndAStorysWait` failed before.

## Cost

None.

## Review

A tester who did not write the change read it: the limits are the same. The test fails when the wait goes by the wall clock again. Seven audits with `--bad-signer --damage` passed. No clock was stepped on purpose.
The same commit changed an excuse of the audit, and that had become too wide: see [B690](B690-checks-that-forbade-the-wait.md#second-review).
