# B121. A loss in the newest log took back finality, or a halt

## How it showed

In the review of [B08](B08-answers-from-the-past.md). A certificate had moved a node from a heavy branch to a light one. The node lost its newest log, said so, and with `--allow-stale-start` answered from the heavy branch.
In the same way `finalized` fell from 8 to 0, and a halted node was live again.

## Cause

Only the best block was kept outside the log, and the branch that had been ruled out was better than that.

## Fix

`blocks.tail` also holds the highest certificate and any that conflicts with it, and a start takes them from there if the log ends too soon.

## Tests

`TestALostLogBringsBackNoBranchThatFinalityHadRuledOut` and `TestALostLogTakesBackNeitherFinalityNorAHalt`, which showed it, pass.

## Cost

The file has two sectors. Deleting `blocks/` no longer ends a halt: `tessel db unwind` does, or an empty data directory.
