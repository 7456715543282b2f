# B610. After starts that fail on a full disk, a new node takes its sound disk for damaged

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

A store with no tail file, log or manifest is new, whichever start made `FORMAT`, and so gets its tail file first. That tail keeps the start's doubt.
A store that has lost all but `FORMAT` is told from it by its state, or by its stamp files ([B670](B670-only-the-stamps-are-left.md)).

## Tests

`blockstore.TestTwoFailedFirstStartsAreNotTakenForDamage` failed before, and so did `TestNoTwoCrashesInTheFirstStartsAreTakenForDamage`, which cuts two starts at every pair of fsyncs. The outside check's `full-first-starts` now passes.

## Cost

None.

## Review

A tester who did not write the fix let the first start of a real node fail on a disk of each of one to nine pages, and then gave it room or copied it to a larger disk. All 18 went live and reported nothing. Kills and power cuts were only read.
