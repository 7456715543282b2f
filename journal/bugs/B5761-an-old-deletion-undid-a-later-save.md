# B5761. Headers were lost after `tessel db unwind`, pruning and a kill

**Fixed.** A file of kept records now counts after the logs that are older than it.

## How it showed

A model, as a developer, found it in one failed run of the outside check's `shuffled-alone`, on real processes with sound disks. `tessel db check` said that blocks 1 and 2 were missing.
The node had been unwound below them, had saved them again, and had pruned them. Later it was killed, and unwound once more.

## Cause

An unwind writes its deletions to a log with no payload, which is never pruned. Pruning moves headers to a file of kept records. A page of the index was rebuilt from all kept files first and all logs second, so the old deletion undid the later save.

A rebuild needs no damage. A start looks for sound records beyond a log's listed length, which is where a kill leaves its last batch. If those blocks have since been deleted, it takes the log for one that was put back.

## Fix

Logs and kept files share one counter, so their numbers give their order. A kept file counts just before the log that was active when it was made. A record that is still in a log is preferred to its kept copy, as before.

## Tests

`blockstore.TestAnOldDiscardDoesNotUndoABlockThatWasSavedAgainAndPruned` failed without the fix, and `TestARebuiltPagePrefersALogToACopyThatACrashHasTorn` without its last sentence.
The failed run's directory, with its page deleted, gives 92 headers without the fix and all 94 with it.

## Cost

None was measured. A directory that has already lost such headers fetches them again.

## What is left

These are by reading. A block that is deleted and saved again within one run, after that run's kept file was made, can still be lost by a rebuild, and is then fetched again.
A start still says that a log "has blocks that were lost" after a kill and an unwind, and rebuilds its pages once.
