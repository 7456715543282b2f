# B1146. A state that was loaded from below the base was not resumed after a kill

## How it showed

Report `t-stages/05`. Found by a tester (a model) of the newest fixes, on real processes. A lone archive had got back to its head from an old state file. After a kill it reported head 0 and waited for a peer, with a sound state and every later block (P8, P13). It came from the fix of [B1129](B1129-old-state-file-lowers-the-base.md).

## Cause

Recovery took any state below the base for one that cannot be replayed, and that fix makes such states on purpose.

## Fix

A state from an older snapshot is replayed, or repaired, if no block between it and the base is pruned or skipped.

## Tests

`TestAReplayFromAStateFileBelowTheBaseIsResumed`. It was seen to fail without the fix.

## Cost

None.
