# B471. On a file system without hard links a skip stopped the node for good, and no state was salvaged

## How it showed

Found by a tester of the fix of B58, on real processes, with strace and on exFAT.

A node that skipped ahead deleted its old state and exited with 78, as did every later start. And one bad value cost the whole state.

## Cause

Linux says `EPERM` where there are no hard links, and after that error `vfs.LinkOrCopy` does not copy. The tests' disks gave another error.

## Fix

`durable.LinkOrCopy` copies after any error but that the file exists, or does not.

## Tests

`TestASnapshotIsPromotedOnADiskWithoutHardLinks`. The disks of the other tests without links now give `EPERM`, with which two of them failed before the fix. The tester's cases pass on real processes.

## Cost

On such a disk a skip needs room for a copy of the new state.

## Review

A tester who did not write the fix ran both cases again on real processes, with `EPERM` from strace, and they passed. One promotion was then cut short nine times in a row: by a kill before each file was copied, by one before its fsync, and by a full disk.
The next start finished it, logged no damage, and had every value right. exFAT itself was not tried again. The tests that changed differ only in the error that their disks give, and are as strict.
