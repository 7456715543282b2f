# B822. A read error in the state ended a tool or a start with 1, and not 74

## How it showed

Found by a tester of the operator's tools, on real processes with injected errors.

With `EIO` on reading an undo record, `tessel db unwind` exited with 1. So did a node that could not read its `state/checkpoint`. A failing disk is 74 (P49), and at 1 a supervisor restarts the node without end.

## Cause

The state takes `EIO` for damage, so that a node repairs a bad sector. It then dropped the error itself, which the block store keeps.

## Fix

The error for a bad record, or a bad spilled window, also wraps `EIO` if the read gave that. It is damage as before, so whoever could repair it still does.
A tool that stops because only the node may mend the state names that error too, if any read has met it.
The tools also no longer take `EIO` on looking for `blocks/` for a wrong `--datadir`.

## Tests

`TestAToolThatFailsOnABadSectorOfTheStateNamesTheDisksError` and `TestAnImportThatMeetsABadSectorOfTheStateNamesTheDisksError` fail without the fix. No test covers the spilled window, or the search for `blocks/`.

## Cost

None. `db check` still exits with 1 when it has found damage and reported it.

## Review

A second tester injected `EIO` into real processes. `db unwind` exited with 74 for reads of `.undo` files, `.tree` files and both checkpoints, and so did `db stats` for the search for `blocks/`. `db check` reported damage, with 1.
The spilled window, and a start, were only read. Both new tests fail without the fix, and no existing test was changed.
The unit in `deploy/` restarts a node after 74 too, so under it the new code changes nothing.
