# B36. Smaller stops and holes: SIGPIPE, the exit code after a scrub, pprof, the lock, a panic and the key's mode

[The two parts that concern the state's files](B36-state-files.md) have a page of their own: a garbled `window.spill` and the tree log's offset.

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

1. `tessel node 2>&1 | tee log` died at its next line of log once `tee` had gone.
2. SIGTERM gave exit code 1 if the scrub had found damage.
3. A program that imported `node` served `/debug/pprof/` on its default mux.
4. One program could start two nodes on a directory, by way of a symbolic link.
5. A node panicked at its start on a host with no address.
6. `node.key` could be opened by anyone for an instant.

## Cause

1. Go ends a program whose write to standard error meets a broken pipe.
2. Closing the state returned the scrub's finding, as if it had failed to save.
3. Importing `net/http/pprof` registers its handlers.
4. A process may take an `fcntl` lock twice, and the library's own table goes by the path as it is spelt.
5. The log's first line took the first of no addresses.
6. The file was made with the usual mode, which was changed afterwards.

## Fix

1. `tessel node` and `tessel devnet` ignore SIGPIPE.
2. The damage is logged, and the stop is clean. What the state could not save is in the saved blocks.
3. The admin socket has handlers of our own, on `runtime/pprof`.
4. `durable.Lock` also takes a `flock` on the directory, which tells two users in one process apart however they name it. The sequencer uses it too.
5. With no address to spell it out as, a node reports the wildcard that it listens on.
6. The file is made with mode 0600.

## Tests

In the same order: `TestANodeOutlivesTheReaderOfItsLog`; `TestANodeWhoseScrubHasFoundDamageStopsCleanly`, `TestStoppingAfterTheScrubFoundDamageIsNoFailure` and `TestSIGTERMAfterTheScrubHasFoundDamageExitsWithZero`;
`TestEmbeddingANodePublishesNothingOnTheDefaultMux`; `TestOneProgramCannotStartTwoNodesOnOneDirectory` and `TestAJournalIsLockedUnderAnyOfItsNames`; `TestANodeOnAMachineWithoutAddressesStillHasOne`; `TestTheKeyFileIsPrivateFromTheMomentThatItIsMade`.
The outside check's `scrub-stop` passes. In an empty network namespace the old program panics, and the new one runs and stops with 0.

`TestSIGTERMAfterTheScrubHasFoundDamageExitsWithZero` was altered, as it could never pass: it started a second process, but went on watching the first, which had ended. It now watches the second, and still fails on the old program.

## Cost

The admin socket's profiles have a plain list for an index, and only the CPU profile takes `seconds`. A running node holds one more descriptor.

## Review

Someone who did not write the fixes read those of SIGPIPE, the exit code and the lock. A reader of the log that stalls, and does not close, still stopped the node: that is [B151](B151-stalled-log.md). `scrub-stop` passes.

The altered test was wrong: it waited for words from a process that had ended. The one change is which process it watches, so it is as strict.

A second reviewer tried the other three parts at `826bd44c`. In an empty network namespace the node ran and stopped, and its key's file was made with mode 0600.
A program that imports `node` no longer serves `/debug/pprof/` on its default mux. **It still serves `/debug/vars` there**, with its command line, since the Prometheus client imports `expvar`. Such a program should serve a mux of its own.
