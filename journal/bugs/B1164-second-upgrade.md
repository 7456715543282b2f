# B1164. After going back to the old release, the next upgrade ignored its state, and the head fell

## How it showed

Report `tools/01`, by a tester (a model) of the operator's tools. The operator upgraded, went back to `d759740e` without emptying the directory, ran that for a while, and upgraded again. The head fell from 297 to 35. What a release stored must open whole.

## Cause

Any file of the new format made the migration pass over the old state. The block store likewise preferred the stale head record to the release's newer tail file.

## Fix

If a directory has both formats, the state that has come further is kept and the other is deleted. If the release wrote the latest progress, its tail is migrated again, and the earlier record's certificate and halt still bind.

A marker that makes the release refuse the directory was rejected. The release writes to `blocks/` before it looks at the state, and a restored backup overwrites the marker.

## Tests

`TestAnOldStateThatHasPassedAnEarlierUpgradesReplacesItThroughAnyPowerCut`, `TestAnOldStateThatTheNewOneHasPassedIsDeleted`, and `TestAnUpgradeAfterGoingBackKeepsWhatTheReleaseHasStoredSince` on the release's own program. Seen to fail without the fix.

## Cost

None.
