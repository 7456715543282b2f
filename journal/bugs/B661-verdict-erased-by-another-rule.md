# B661. A change of rule erased the verdict on a block that could not be judged again

## How it showed

Found by a tester of the fix of B582, by reading, against P38. A test of the stages confirmed it.

A node had halted on a block in a gap. The block was then pruned or damaged, and the node was started with a rule of another name. It was live, though the block broke that rule too.

## Cause

`Terms.stillInvalid` dropped a verdict whose block was gone. That might have been for a rule of every chain, which no embedder's rule can change.

## Fix

A verdict is dropped only if the block is read and passes: its payload, its header against its parent, and the new rule. It stands if the block is marked invalid, which may be for its state root.

## Tests

`stages.TestAVerdictOnABlockThatIsGoneOutlastsAChangeOfRule` and `TestAVerdictOnAHeaderOutlastsAChangeOfRule` fail without the fix.

## Cost

If the new rule does allow a block that is gone, the operator must say so with a checkpoint at or above it.

## Review

A tester who did not write the fix tried it once on real processes. With the block pruned, the node halted under a rule of another name, and was live under a checkpoint above the block.
With the block on disk, a rule that allows it ended the halt, also if it was the base, and one that refuses it halted the node again.
By reading only: just the highest verdict is saved, so one on a lower block that is gone is forgotten if a new rule passes the higher block.
