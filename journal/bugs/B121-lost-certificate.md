# B121. A loss in the newest log took back finality, or a halt

## How it showed

Found by a reviewer of the fix of B08.

In the review of [B08](B08-answers-from-the-past.md). A certificate had moved a node from a heavy branch to a light one. The node lost its newest log, said so, and with `--allow-stale-start` answered from the heavy branch.
In the same way `finalized` fell from 8 to 0, and a halted node was live again.

## Cause

Only the best block was kept outside the log, and the branch that had been ruled out was better than that.

## Fix

`blocks.tail` also holds the highest certificate and any that conflicts with it, and a start takes them from there if the log ends too soon.

## Tests

`TestALostLogBringsBackNoBranchThatFinalityHadRuledOut` and `TestALostLogTakesBackNeitherFinalityNorAHalt`, which showed it, pass.

## Cost

The file has two sectors. Deleting `blocks/` no longer ends a halt: an empty data directory does. So did `tessel db unwind`, until [B441](B441-unwind-forgets-finality.md).

## Review

Someone who did not write the fix read `compareTail` and `Resume` case by case. A halted node was given six losses: `blocks/`, that and the state, the newest log and the manifest, an older `blocks/`, no tail, and an older tail.
The power was cut at every fsync of the next start, and it stayed halted. Power cuts in a start that finds the former head unknown did not end its refusal either. These were trials in the stages' harness, and were not kept as tests.

An older copy of the tail did break the floor, which [B08](B08-answers-from-the-past.md#an-older-tail) describes. By reading, a certificate or a halt is also taken back if the log that held it is lost and the tail is lost or older too, as nothing on disk then has it.

Two checks were altered with the fix, and both are as strict. The test of a commit's fsyncs only follows the tail's new name. `audit/damage.go` still excuses a copied checkpoint only for files in `blocks/`, and not for `blocks.tail`.
