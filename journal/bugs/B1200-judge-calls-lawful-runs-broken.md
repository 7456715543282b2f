# B1200. The outside check failed runs in which the node was right

## How it showed

`devnet-damage` failed now and then, in two ways. A model that reviewed CI's failures traced both.

- "P74 status refused" (`K14`). Three hot keys had values of 64 KiB, so a flood's batch passed the documented 16 MiB of replies, and its closing status rightly got `-32005`.
- "P32 a subscriber has not got a block", on seed 78433. A reorg of 20 blocks came after 8 quiet seconds. The subscriber had every event 11 ms after it was judged.

Report `stalls/02` is the same mistake in the lab's report, which listed a refusal as needless that P25 requires in a reorg.

## Cause

The client dropped the error of a status, and the judge took any missing status for a breach. The rule for subscribers looked at one instant, which could lie amid the undos. The lab's rule looked only at the block that a node lacks, and not at the one that it would undo.

## Fix

The record has the error of each refused status, and the bytes of the reply before it. Only `-32005` for a batch's closing status is excused, and only if its message names a limit that the record shows to be passed: 16 MiB of replies, or 2 s.
The rule for wrong calls (P30) has the same excuse, unless the method is unknown. A subscriber must have had the block that is due at some moment of the last 10 s, so one that stays amid its undos still fails.
The lab allows a refusal in a reorg by P25's own terms. A review by another model found the first version of each excuse too wide. No workload, seed or limit has changed.

## Tests

The job `selftest` doctors a record in eleven more ways that must be caught, each just beyond the excuse, and in four lawful ways that must not be. `TestANodeMayRefuseInAReorgThatUndoesABlockOverSixSecondsOld`.

## Cost

None.
