# B102. A node took one embedder's rule for another

## How it showed

Started with a stricter `Rule`, a node answered from blocks that broke it. With a looser one, it still refused the blocks that the former had. The review of [B13](B13-clients-and-tools.md) found it by reading.

## Cause

The progress recorded only that some rule had been applied.

## Fix

It records the rule's name too: `RuleName`, or else the name of its type. Under another name the saved blocks are checked as if they had met no rule, and those above finality that were marked invalid are judged again.
With no rule the marks stand, so that a tool does not apply what the node has refused. A block that is both final and marked invalid keeps the node halted.

A node cannot compare two programs, and to check every block at each start would take hours and fail once any was pruned. So an embedder that changes a rule within one type must change its name.

## Tests

`node.TestAStricterRuleIsAppliedToTheSavedBlocks` and `TestTheVerdictsOfAnotherRuleDoNotStand` fail without the fix. They run real nodes in one process.

## Cost

`node.Config` and the saved progress have one more field. A new name, or a renamed type without one, costs a reading of every kept block, which was not timed, and a pruned directory then needs a checkpoint.
