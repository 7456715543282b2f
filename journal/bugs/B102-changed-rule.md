# B102. A node took one embedder's rule for another

## How it showed

Found by a reviewer of the fix of B13.

Started with a stricter `Rule`, a node answered from blocks that broke it. With a looser one, it still refused the blocks that the former had. The review of [B13](B13-clients-and-tools.md) found it by reading.

## Cause

The progress recorded only that some rule had been applied.

## Fix

It records the rule's name too: `RuleName`, or else the name of its type. Under another name the saved blocks are checked as if they had met no rule, and those that were marked invalid are judged again.
With no rule the marks stand, so that a tool does not apply what the node has refused.

A node cannot compare two programs, and to check every block at each start would take hours and fail once any was pruned. So an embedder that changes a rule within one type must change its name.

## Tests

`node.TestAStricterRuleIsAppliedToTheSavedBlocks` and `TestTheVerdictsOfAnotherRuleDoNotStand` fail without the fix. They run real nodes in one process.

## Cost

`node.Config` and the saved progress have one more field. A new name, or a renamed type without one, costs a reading of every kept block, which was not timed, and a pruned directory then needs a checkpoint.

## Review

Someone who did not write the fix aimed tests at the pardons, and found two faults. Both are fixed, and their tests, on a simulated disk, failed before.

- **A wrong answer.** A start marked a block as invalid, and ended before the state had left it. The next, under another name, lifted the mark without applying its rule, and answered from a block that broke
  both. A mark now stays if the new rule refuses the block too (`stages.TestABlockThatIsStillAppliedIsNotPardonedUnlessItMeetsTheNewRule`).
- A node that had halted, because a mistaken rule refused a final block, stayed halted once the rule was mended. Final blocks are now judged again too (`TestAFinalBlockThatAnotherRuleRefusedIsJudgedAgain`).
  That costs one more pass over the final headers when the name changes, which was not timed.

A block that breaks both rules, and that the state has left, was already refused again (`node.TestABlockThatBreaksBothRulesIsNotPardoned`).

A second reviewer read those two fixes, ran their tests, and damaged a marked block that was still applied, so that the new rule could not see it. The mark is lifted then, but the state leaves the block
(`stages.TestADamagedBlockThatIsStillAppliedIsLeftWhenItIsPardoned`). No fault was found.
