# B5310. After a planned rotation, nodes with the right file reported `old-genesis`

**Fixed.** It took one connected peer whose file had no rules keys.

## How it showed

A model, as a tester, found it on real processes (`keys/09`). `tessel doctor` exited with 1.

## Cause

Whether a peer's keys are earlier than the node's was worked out only at the hello, when they were equal.

## Fix

It is worked out again whenever either side names other keys.

## Tests

`peerset.TestAPeerThatARecordLeavesBehindCastsNoDoubtOnThisNodesGenesis`, which failed before. The script passes.

## Cost

None.
