# B05. Blocks were reported as saved into a deleted log

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

The newest log was deleted under a running node. It reported `saved 120`, exited with 0, and came back with 0. A hundred of those blocks had come after the deletion.

## Cause

An fsync succeeds on a file that has no name. The same held for `.kept` files, whose sources are deleted next, and for the state's files, after whose checkpoint diffs may be pruned.

## Fix

After each fsync of a log or `.kept` file, and before each checkpoint of the state, the file is looked up by its name and its length is compared. If it is gone or is another file,
the node reports that and writes it again from the open one (`durable.Restore`), before the commit returns. So the records from before the deletion are kept too. If that fails, the node stops as for any failed write.

A log that was already sealed when it was deleted is still ordinary damage: it is found by a read or at the next start, and fetched again.

## Tests

`TestBlocksThatAreSavedAfterTheNewestLogWasDeletedOutliveARestart`, `TestNoBlockIsReportedSavedIntoADeletedLog`, `TestAFileThatLosesItsNameWhileItIsWrittenLosesNoRecord`
and `TestACheckpointIsNotMadeOfFilesThatHaveBeenDeleted`.
The outside check's `deleted-log`, which showed it, passes.

## Cost

One `stat` for each commit, and one for each of the state's files at a checkpoint. Not measured.

## Review

Someone who did not write the fix read it and `durable.Restore` against files that are deleted, replaced, swapped and cut short in place. The logs held. The tail file had been left out; see [B08](B08-answers-from-the-past.md).
