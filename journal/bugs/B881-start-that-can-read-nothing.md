# B881. A start that could read nothing took the directory for new, and lost it

## How it showed

Found by a tester, on real processes with injected errors: the outside check's `read-outage`.

Every read of `blocks/` failed with `EIO` during a start. The node wrote a new salt over `FORMAT`. Later starts took the sound logs for another store's, and the state was deleted too.

## Cause

A file that could not be read gave no vote on the store's identity, like one that was missing. With no votes the store was new.

## Fix

An outage of the whole directory is no longer damage ([B880](B880-read-errors-that-pass.md)), and ends the start with 74. If other files can be read, a start still stops, and names the file, in three cases:

- There are logs, nothing states their identity, and `FORMAT` or one of them cannot be read. This is checked before anything is written.
- Nothing can be read of a log that must be replayed, and it is longer than what one bad sector takes. Its progress would be lost.
- The state has no sound checkpoint, and `checkpoint` cannot be read. Its logs would be deleted.

## Tests

`TestAStartThatCannotReadWhoseTheStoreIsWritesNothing`, and those of B880.

## Cost

If one of those three lasts, the node no longer starts until the operator has moved the unreadable files away. It then repairs their loss as any other.

## Review

This was tried in [the review of B880](B880-read-errors-that-pass.md#review). Each start in a real outage of the device stopped with 74, and the next had every block.
No single lasting bad sector stopped a start: not in `FORMAT`, in either checkpoint, or at the beginning, middle or end of a killed node's newest log of 20 or 48 KB. Both checkpoints at once did, as the cost says. Moving a file away was not tried.
The second case guards the progress only if nothing of the log can be read, and that review shows it lost when a part can. The test fails without the fix.
