# B366. A node stopped if its open log was cut short amid a commit

## How it showed

Found by the outside check, in the storm of seed 36001. The newest log was cut short under a running node, which exited with "writing 00000005.log again: EOF".

## Cause

A cut before a write leaves a hole, which is damage like any other. A cut between the write and the check of the size was taken for a replaced file. That is copied from the open file, which here was the short one.

## Fix

The copy takes what came before the batch, with zeros for what is gone, and the batch is then written again. It gives up after eight such cuts in one commit.

## Tests

`TestALogThatIsCutShortAmidACommitKeepsThatCommit` cuts a real file at the fsync, and fails without the fix. The storm of that seed then broke no promise, but it meets that moment only by chance.

## Cost

A batch that meets a deleted or replaced log is written once more.
