# B582. A halt on an invalid block in a gap ended once that block was no longer kept

## How it showed

Found by a tester of the fix of B503, on real processes. An archive had halted on final block 40 as it filled a gap. Started with a checkpoint at 35 and `--history 5`, it was live for good, against P38.

## Cause

A new checkpoint has the evidence for a halt judged again. Here the only evidence was the gap, which pruning drops. Even an archive was live until it had read the block again.

## Fix

The progress names the highest such block, as `InvalidInGap`, in the commit that saves the halt. Every start halts at once if that is above the checkpoint. A checkpoint that vouches for the block does not erase the verdict, as it may be taken back. Only a start with another rule does, if the block meets that rule or can no longer be read, as for any other verdict.

Damage cannot cause the verdict: it is given only on bytes that match the final header's hashes.

## Tests

`stages.TestAHaltOnABlockInAGapOutlastsThePruningOfTheGap` and `TestAHaltOnABlockInAGapEndsOnlyWithARuleThatItMeets` fail without the fix.

## Cost

One optional field in the progress. A halt that an older version saved lacks it.
