# B446. After a rotation was put off, a sound node waited for a tip that it could never regain

## How it showed

Found by a tester of the operator's tools, on real processes. A rotation at 20 was put off to 30, so a node at 40 dropped blocks 20 to 29. It followed the new chain, but kept "regaining block 40".

## Cause

The saved tip was dropped only if its own key was retired, and not that of an ancestor.

## Fix

It is dropped with any retired block at or below its height. A sound disk regains its head by itself, and a damaged one is as in [B362](B362-retired-tip-left-no-floor.md).

## Tests

`TestATipAboveARetiredBlockHoldsNoSoundNodeBack` fails without the fix, and the real case passes.

## Cost

None.

## Review

A tester who did not write the fix ran the case once on real processes, and it passed. For a damaged node, see [the review of B362](B362-retired-tip-left-no-floor.md#review).

A tester who did not write the fix ran 24 variants on real processes: clean stops and kills, and then the old genesis again, an export, an unwind, or the loss of the state or of the blocks. No sound node refused or reported damage, and no damaged one answered below its head.
One that had lost `blocks/` after a kill regained its head, and still waited for a new block. That was not traced.
