# B320. A block that was lost without a trace passed a new rule, under a base of block 0

## How it showed

Found by a reviewer of the fix of B307.

In a review of [B307](B307-salvage-past-a-new-rule.md), a node was started with a new `Rule`, which a block that it had applied breaks.

- Block 75 was not final, and had lost its payload or its header too. The state was lost as well. The node fetched the state at block 80 and reported block 0 as its base.
- Block 45 was final, and had lost its header. The node went live at block 60.

## Cause

The rule was held up only by blocks that were listed as whole or final and could not be read. One that was no longer listed so, or at all, went unnoticed. Since [B306](B306-archive-moves-its-base.md), the record of the last checked head also keeps the base of a node with a checkpoint.

## Fix

That record stands only if the rule has been applied to every block between the last final one that was applied and that head. An applied final block whose header is lost counts as pruned: the start is refused, unless a checkpoint vouches for it.

## Tests

`TestABaseOfZeroDoesNotCoverALostBlockThatANewRuleCouldNotJudge` and `TestANewRuleIsRefusedIfAnAppliedBlockIsWhollyLost` are the first cases, and `TestASalvageThatIsResumedDoesNotPassALostOrInvalidBlock` adds power cuts. Each case went wrong before the fix, and passes.

## Cost

The first start with a new rule holds two hashes for each block that is not final. It is refused in one more case. Not measured.

## Review

Someone who did not write the fix read it, and saw its tests fail without it. They looked for needless refusals. A lost header refuses no start without a rule, pruned or not, or under a rule that is on record (`TestALostHeaderRefusesNoStartWithoutANewRule`), nor if it is below the base (`TestANewRuleAsksForNoBlockBelowTheBase`). `descends` was only read.

One refusal is stricter than it need be. A node's first rule is recorded only with its next progress. If it stops before that and then loses an applied final block, it is refused although it had judged that block.
