# B3990. A repair that waited for pruned blocks did not name the checkpoint that would end the wait

**Fixed.** A node without a checkpoint names one whenever its repair lacks a block.

## How it showed

Found by the generated matrix of recoveries, in 14 of its 756 cases. A node without a checkpoint came back with a damaged state, after its peers had pruned its next block.
It took the lost parts at a recent block, and then said "rolling the fetched state forward" for ever.

## Cause

The advice was given only if the node itself had pruned the blocks that it lacked. These were blocks that it had never had.

## Fix

It is given if any block up to the highest part is missing.

## Tests

`TestANodeRecoversFromEveryDamageAtEveryAgeOnEveryBranch` fails without the fix.
