# B494. `tessel doctor` missed what the scrub had found, a lost `blocks.tail` and a lost `state/`

## How it showed

Found by a tester of the fix of [B443](B443-doctor-misses-what-a-start-finds.md), on real processes.

On a chain that stood still, `doctor` had no `damaged-data` after the scrub had logged a damaged state, nor after a start had logged a damaged `blocks.tail`.
If all of `state/` was deleted, the node replayed its blocks, and neither the log nor `doctor` said a word. No answer was wrong.

## Cause

The state was asked only at the start, and the scrub wakes nobody. A lost tail was noted in the progress, but not counted. A missing `state/` looks like a new one, unless it is compared with the progress.

## Fix

Each status asks the store and the state whether they have found damage by themselves. For the state that is whatever it has logged or failed with, so a damaged snapshot or spill now counts too.
A start counts as damaged if the progress says so, whichever file was the cause. It also logs and counts a `state/` that is missing or empty while the progress names a block that was applied.
No crash leaves that: the state's first checkpoint is durable before any block is applied, and the directory is never emptied.

Only reports have changed. Nothing that decides when a node answers reads them.

## Tests

`TestTheLossOfTheTailOrOfTheWholeStateIsReported`, and a check that was added to `TestANodeWhoseScrubHasFoundDamageStopsCleanly`, fail without the fix.
`TestAStateThatAPowerCutLeavesEmptyIsNotReportedAsMissing` guards against a false alarm, as do the storms of the outside check, which fail if `damaged-data` is logged on a sound disk.
The tester's script failed in all three cases before the fix, and passes.

## Cost

A node that is restarted before it has answered again still shows the damage of the earlier start. A `state/` that was deleted on purpose is reported too.
A missing `state/` is not noted on disk, so only the first to open the directory can see it: if that is `db unwind`, `db import` or `db check --repair`, the node reports nothing.

## Review

A tester who did not write the fix tried it on real processes, with and without a checkpoint. `doctor` named a deleted or emptied `state/`, a deleted tail and a deleted `blocks/`.
It named nothing after a plain kill, nor after six kills early in a new node's life. The scrub's part was only read.
