# B3851. A skip could resume a download that the state had already passed

**Fixed.** A skip empties a download that needs a block at or below the one that it skips, as it did before.

## How it showed

Its author (a model) found it by reading, a quarter of an hour after the change that caused it, and before any release. A node that had gone back to its blocks kept its download until it had caught up. If it skipped again first, it took that download up, though its own state was later.
It could then have replaced its state with an older one, and had to replay and wait again. No answer would have been wrong, and no block lost.

## Cause

[Beginning a download again in place](../returning-without-waits.md#a-download-that-lacks-a-block) made it seem needless to empty one.

## Test

`stages.TestADownloadThatTheStateHasPassedIsNotResumedByALaterSkip`.
