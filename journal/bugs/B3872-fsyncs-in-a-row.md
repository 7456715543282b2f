# B3872. On a loaded disk a group stood still for over 3 s, since a commit waited for up to nine fsyncs in a row

**Fixed.** It waits for three: in the leader's log, in a member's, and in the leader's journal.

## How it showed

The job `group-empty-heir` once stood still twice while a benchmark loaded the same disk. A developer (a model) made each of the members' fsyncs take 600 ms, for 7 s of every 20.
The job then stood still twice again, the first time for 4.9 s. With the fix it passed. At 300 ms it passed either way. Each is one run.

## Cause

Each of those three saves synced a file and then its directory. Every two seconds a snapshot held the log for three more. See [slow leaders](../slow-leaders.md).

## Test

`TestAnEntryIsSavedInOneRoundOfSyncsThoughASnapshotIsBeingSaved`, and for the journal `TestAPowerCutAmidUnsyncedCommitsLeavesNoGapAndLosesAtMostTheLast`.
