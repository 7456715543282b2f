# B1163. `db check` said that nothing was damaged, though a block below the base was lost

## How it showed

Report `leads/02`, by a tester (a model), and known before as `K8`. A node noticed a flipped bit below its base, and had no peer to mend it from. The check counted the block as skipped. P19 says that it finds all damage.

## Cause

Skipped and lost blocks shared one list of gaps.

## Fix

The progress also lists which gaps were once saved. The node, the block store and `check --repair` add to that list, and a block leaves it with its gap. An export no longer begins above such a block in silence.

## Tests

`TestABlockBelowTheBaseStaysDamagedAfterTheLossHasBeenNoticed`. Seen to fail without the fix.

## Cost

One optional field in the progress. A gap that an earlier version saved below the base still counts as skipped.
