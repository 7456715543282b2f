# B854. Another genesis still spoilt a damaged directory

## How it showed

Found by a tester of the fixes of B741 to B745, on real processes, against P13 and P20.

With `blocks/` lost and only remains of the state, a start with the wrong genesis ran, and deleted them. With an empty `FORMAT` and no logs it was refused, but had made the store its own. With no `blocks.tail` it left a note of damage.

## Cause

[B745](B745-lost-blocks-and-a-tool.md) read only the state in use, and took any `FORMAT` to name its chain. The stamps were compared before the chain was.

## Fix

The genesis is also compared with that of remains and of an unfinished snapshot, unless `FORMAT` can be read. If it can, it is compared before anything is noted.

## Tests

`offline.TestAnotherGenesisChangesNothingInADamagedDirectory`. The tester's cases pass on real processes.

## Cost

None.

## Review

A second tester ran it on real processes. The three cases, and a directory without `FORMAT` and `state/`, were refused with 78, and no file changed. The new test fails without the fix in all three cases, and no existing test was changed.

With more losses at once, another genesis still changes the directory:

- Without `blocks/`, and without `state/` or both its checkpoints, the node runs and overwrites `blocks.tail`, which does not name its chain. The right genesis is then refused.
- Without `FORMAT`, `blocks.tail` and `state/` it is refused, but leaves `blocks/damage-found`.
