# B610. After starts that fail on a full disk, a new node takes its sound disk for damaged

**Open.** If the first starts of a new node fail several times, as on a full disk, it can report damage that is not there. It then refuses queries until a new block is signed, even with `--allow-stale-start`. It has saved nothing yet, so deleting its data directory costs only its key.

## How it showed

Found by the outside check (`full-disk`, seed 23018), on real processes, against P16 and P26.

Three starts of a new node failed cleanly for lack of space: at a stamp file, at the first log, and at the manifest. The fourth warned that `blocks.tail` was missing, and reported `damaged-data`.
On a chain that had stopped, a node with `--allow-stale-start` then reached the tip, and still refused after 60 s "as it has lost data and the record of its former head". No answer was wrong.

`full-first-starts` repeats it on a disk of one, two and then three pages. After only one failed start, on each of one to eight pages, the node reported nothing and went live.

## Cause

Since [B404](B404-false-alarms-after-a-kill.md) a new store writes its tail file before its first log. But `beginTail` does that only in the start that made `FORMAT`.
If that start fails between the two, the next does not take the store for new, and writes a log first. If it then fails too, there is a log without a tail file, which looks like the loss of that.
Two kills at those moments would leave the same files.

## Fix

None yet. `beginTail` could write the tail file whenever there is neither one nor any log or manifest. That tail must keep the doubt of such a start, since a store that has lost all but `FORMAT` looks the same.

## Tests

`blockstore.TestBugTwoFailedFirstStartsAreNotTakenForDamage` is expected to fail. `TestACrashInTheFirstStartIsNotTakenForDamage`, which cuts only one start, passes.
