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

## Review

A tester who did not write the fix cut the open log of a real node 48 times, at `7948b889`, with each fsync delayed by 40 ms, and stopped or killed the node after every sixth cut.
The node reported 14 times that it was writing a log again. It never exited, never answered lower than before, and reached the tip. The `.displaced` files that these cuts left were still there after the restarts.
