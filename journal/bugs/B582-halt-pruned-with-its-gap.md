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

## Review

A tester who did not write the fix reran its case on real processes, and the node stayed halted. It also did after `db check --repair`, `db unwind` and `db export`, with no checkpoint, with `state/` deleted, with an older `blocks/`,
and when a checkpoint above the block was taken back (one run each, and three of the last). Both tests fail if the verdict is not saved. A change of rule was only read.

Three like cases are open. Pruning can still drop the evidence of conflicting certificates ([B600](B600-conflict-pruned-while-it-is-judged-again.md)).
A checkpoint that is taken back goes on vouching for a header, and for a payload that was never judged ([B602](B602-lowered-checkpoint-still-vouches.md)).
And while a checkpoint vouches for the block, the loss of `blocks/` does erase the verdict ([B603](B603-verdict-lost-with-the-blocks.md)).
