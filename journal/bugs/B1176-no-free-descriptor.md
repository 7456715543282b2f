# B1176. One second without a free descriptor stopped a node

## How it showed

Report `t-record/04`, by a tester (a model), with `prlimit`. The node exited with 1 at its next block. P48 lets only a bad disk stop it.

## Cause

The head record is read back by its name after each commit, and any failure to open a file was final.

## Fix

Both stores wait and try again on `EMFILE` and `ENFILE`, wherever they open a file or a directory. They give up after a minute, so that a node can still be stopped.

## Tests

`TestASecondWithoutAFreeDescriptorOnlyDelaysTheStore`. Seen to fail without the fix.

## Cost

Saving waits for as long as the shortage lasts.
