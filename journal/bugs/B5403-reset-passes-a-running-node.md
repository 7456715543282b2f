# B5403. `db reset` deleted the state of a running node whose `LOCK` was gone

**Fixed.** Every tool takes the node's own lock, which now covers `state/` too.

## How it showed

A model, as a tester, found it on real processes (`tools/04`). The operator deleted `blocks/LOCK`, and `tessel db reset --yes` then deleted the running node's state. `db stats` and `db check` ran beside the node too.
Two directories whose `state/` was a link to one volume could both be used at once.

## Cause

The node locks the directory `blocks/` as well as the file. A tool that only reads the blocks opens them through an overlay in memory, where a directory has no descriptor, so it locked the file alone. `state/` had no lock.

## Fix

The overlay takes the same lock on the real disk. That lock also covers the state's directory, if it exists.

## Test

`TestNoToolPassesARunningNodeByALostLockFileOrALinkToItsState`, in `cmd/tessel`, failed without it. The tester's script passes.

## Cost

Two tools can no longer read one read-only backup at the same time. A `state/` that the node has made itself is locked only from its next start.
