# B1236. `tessel status` and `tessel doctor` called a migrating node down

## How it showed

Report `tools/03`. Found by a tester (a model). With `--datadir`, both said that no node answers, and the doctor advised stopping the program that had the port. That broke N160 and P51.

## Cause

The admin socket was made only after recovery.

## Fix

It is made once the directory is locked. Its calls wait, as those of the ports do.

## Tests

`TestTheAdminSocketIsThereWhileTheNodeRecovers`.

## Cost

That the socket exists no longer means that the node has recovered.
