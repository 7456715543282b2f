# B404. A kill at the end of a skip, or in the first start, was reported as damage

## How it showed

Found by a tester of the core, on real processes.

A node that was killed while it deleted `state/incoming/` logged at its next start that a snapshot was damaged, and that the disk should be checked.
One that was killed in its very first start warned that `blocks.tail` was missing, and refused queries "as it has lost data" for 4 s. Both disks were sound, and both nodes recovered.

## Cause

A part of `incoming/` looks like a snapshot that has lost files. The first start wrote its log before its tail file, and a log without one looks like the loss of that.

## Fix

`incoming/` is renamed to `discarded/` before it is deleted, also when a snapshot is given up, and a start deletes what is left of that.

A new store writes its tail file before its first log. That tail names no place in any log. While its stamp holds, no start has ever ended, so the store still counts as new.

A crash between `FORMAT` and that tail file leaves what cannot be told from a store that has lost all else. The node then hears its peers out once, but reports no damage.

## Tests

`storage.TestAKillAmidTheRemovalOfAPromotedSnapshotIsNotTakenForDamage` and `blockstore.TestACrashInTheFirstStartIsNotTakenForDamage`, which cuts the first start at every operation, fail without the fix.
Both first cases were run again, and raise no alarm. The kill of the first had to be aimed at the new name.

## Cost

One more sync of a directory at the end of a skip, and one more write of the tail file in the first start. No format has changed.

## Review

A tester who did not write the fix found no fault on real processes. Two kills amid the deletion of `state/discarded/` raised no alarm, `db stats` and `db check` left what remained of it in place, and the next start removed it.
Thirty new directories, each killed once or twice at a random moment of its first start with fsyncs slowed, all went live with no report of damage or loss. No power cut was tried.
