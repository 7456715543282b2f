# B821. After a skip, `db check` called a sound disk damaged

## How it showed

Found by a tester of the core, on real processes, and before that in the review of [B493](B493-rival-at-the-checkpoint.md).

Until peers had supplied the blocks that a node had skipped, `tessel db check` listed them as "damaged or missing", exited with 1 and advised a repair that changed nothing. No sound disk may look damaged (P16).

## Cause

The check expected every block that the node keeps, also in the gap that a skip leaves.

## Fix

A block up to the base that the node lists in its gaps, and lacks, is counted apart, as `skipped`, and is no damage. What is saved at those heights is verified as before.
While the directory has an unresolved loss, every gap still counts as damage.

## Tests

`TestSkippedBlocksThatHaveYetToComeAreNotDamage` fails without the fix. `TestBlocksThatWereNotSkippedAreStillMissed` passed before too. On real processes, a node that had skipped 284 blocks failed the check before, and passes now.

## Cost

The disk does not say why a height is in a gap. So an old block up to the base whose loss was reported earlier, and which the node is still fetching after it has regained its head, is counted as skipped too.

## Review

A second tester ran it on real processes. A node that had skipped 240 blocks passed the check. Damage to saved blocks below the base, and above it, was still found. An import filled the gap, and the check then counted none as skipped.
The first new test fails with the new condition switched off. No existing test was changed.
Between `--repair` and the next start the skipped blocks count as damaged again, as the fix says. Nothing else was found.
