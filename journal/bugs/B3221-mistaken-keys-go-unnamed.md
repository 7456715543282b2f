# B3221. `doctor` did not name a genesis file with a rotation that the chain never made

**Fixed.** Such a node lost nothing and answered nothing, but its findings advised a checkpoint, called its blocks "skipped or damaged", or said to stop the watcher.

## How it showed

A tester (a model) restarted real nodes with a file that rotated below finality, and with one that rotated at a height where the signer did not. Only the log and the reason for syncing mentioned the file, and only in the first case.

## Cause

`old-genesis` leaves out peers whose keys are the first of the node's own, since those seem to be the late ones. Until [B3062](B3062-resigned-final-header.md) the first case was refused at the start.

## Fix

`wrong-keys` is raised when no peer supplies a saved, final header under its new key. It is also raised when a certified block stays unknown while peers that lack a rotation are muted.

## Tests

The `wrong-keys` cases of `monitor.TestEachAilmentGetsItsOwnFindingAndNoOther`, which failed before the fix.

## Cost

It takes about 10 s to appear. The second case rests on a peer's word, so `unknown-certified-block` stays beside it.
