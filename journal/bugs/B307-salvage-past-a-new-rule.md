# B307. A resumed salvage passed a block that a new rule could not judge

## How it showed

Found by a reviewer of the fix of B58.

In a review of [B58](B58-repairs-of-the-state.md), the power was cut while a node copied its damaged state at block 60. It was started with a new `Rule`, which block 53 breaks, and that block had been damaged on disk. The node went live at block 60.

## Cause

A new rule refuses a directory if a block that was applied cannot be read. But with the state lost, only the record of the last checked head still said that block 53 had been applied, and that record let the snapshot end there.

## Fix

That record is dropped if the rule cannot be applied to a block up to it, as it already was if a block broke the rule. A node without a checkpoint then replays, and judges the block when it has fetched it.

## Tests

`TestASalvageThatIsResumedDoesNotVouchForABlockThatANewRuleCouldNotJudge` cuts the power at every durable write. 7 of its cuts failed before the fix, and all pass.

## Cost

In that case a replay, or with a checkpoint a higher base.

## Review

Someone who did not write the fix read it and aimed tests at it. It missed blocks that were no longer listed ([B320](B320-lost-block-passes-a-new-rule.md)), and under a checkpoint one that broke the rule was passed over ([B321](B321-snapshot-over-an-invalid-block.md)).
