# B321. A resumed snapshot passed over a final block that the node had marked invalid

## How it showed

Found by a reviewer of the fix of B307.

In a review of [B307](B307-salvage-past-a-new-rule.md), the power was cut while a node with a checkpoint at block 10 copied its damaged state at block 60. It was started with a new `Rule`, and marked the final block 53 as breaking it. It then went live with block 60 as its base, where it should have halted.

## Cause

A node halts when it meets a final block that is dead in its tree. The snapshot had put the root of the tree above that block.

## Fix

A snapshot is begun or resumed only halted, if replay of the saved blocks would have ended at a final block above the checkpoint that is marked invalid. A mark beyond a block that the node lacks is not looked for.

## Tests

`TestASalvageThatIsResumedDoesNotPassALostOrInvalidBlock` cuts the power at every durable write. 6 of its cuts failed in this way before the fix, and all pass.

## Cost

Before a snapshot, the entries of the whole final blocks that have not been applied are read. Not measured.

## Review

Someone who did not write the fix read it, and saw its test fail without it. They broke it with a lost block below the invalid one: see [B340](B340-invalid-block-beyond-a-gap.md).
