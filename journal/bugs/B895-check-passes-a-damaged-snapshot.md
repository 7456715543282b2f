# B895. `tessel db check` passed a damaged snapshot that was unfinished

## How it showed

Found by a tester of the operator's tools, on real processes. A node was stopped while it fetched its state, and a megabyte of that was zeroed. The check said that nothing was damaged, and the next start found the damage.

## Cause

The check read nothing of a state that has no root yet.

## Fix

It hashes what has been imported again, against the hashes that were noted as it came. Since the review below, it does the same for the state that a skip is fetching, in `state/incoming/`. `--repair` sets that aside to have its sound parts copied, and leaves the state beside it alone.

## Tests

`TestACheckFindsDamageInAnUnfinishedSnapshot` fails without the fix. In the tester's case the check finds the damage, and the node is live after `--repair`.
`TestACheckFindsDamageInTheSnapshotOfASkipAndARepairKeepsTheState` does the same for a skip.

## Cost

Such a check takes as long as that of a state of the same size.

## Review

A tester who did not write the fix tried it on real processes. The check found each of 12 kinds of damage to an unfinished snapshot's three files, and passed after `--repair`. In the three that were followed to the end, the node was live at the next final block, with every key right.
It reported no damage after any of 30 stops and kills amid a sound snapshot of a moving chain. The test fails without the fix.

**The bug remains for a skip**, against P19, in 2 runs of 2. With a megabyte of `state/incoming/` zeroed, the check and `--repair` said that nothing was damaged. In the run that was followed, the next start found the damage and mended it, and gave no wrong answer.
That has since been fixed.

Another tester tried that fix on real processes, at `6467c5c2`. The check found each of 12 kinds of damage to the four files of `state/incoming/`, and passed after `--repair`. Each node then started with its old head.
One more was followed to the end: it finished its skip with all 36,001 keys right, and left no `incoming/`. A sound snapshot passed, after a stop and in copies taken from the paused node. The new test fails without the fix.
