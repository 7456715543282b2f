# B583. A block that added no weight was served if it was the base, or the lowest in a gap

## How it showed

Found by a tester of the fix of B502, on real processes, against P1. An archive served such a block if it was both its checkpoint and its base, though it had the parent by then. It also served one whose parent no peer had.

## Cause

The check before serving left out the base, and passed any header whose parent was missing.

## Fix

The check includes the base. The lowest header that has been linked in a gap is refused with `-32004`, with its block and diff, until its parent has come.

A node still takes the checkpoint at which it begins on its operator's word, as it has no parent to compare it with: it serves that header, and may have it as its head. That belongs to [B503](B503-invalid-payload-up-to-the-base.md), which is open.

## Tests

`stages.TestABaseThatIsTheCheckpointIsNotServedIfItAddsNoWeight` and `TestABlockInAGapIsNotServedBeforeItsParentIsKnown` fail without the fix.

## Cost

A node that has skipped ahead refuses one sound block, the lowest above what it lacks, and for good if it prunes the rest of the gap. A read of the base's header also reads the parent's.

## Review

A tester who did not write the fix reran both cases on real processes, once each, and the block was refused. Both tests fail with the checks taken out.

A header still passes if its parent is missing through damage: see [B601](B601-header-whose-parent-is-damaged.md), which is open.
