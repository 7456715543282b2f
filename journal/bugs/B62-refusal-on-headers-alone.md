# B62. Headers alone kept a node refusing queries

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Headers of a withheld branch, each a little ahead of the real chain, kept a node `syncing` for six minutes of six.

## Cause

Each time that the node fell behind, it began ten new seconds, unless an earlier refusal had lapsed. Here the head overtook each header first, so none ever lapsed.

## Fix

There is one `budget` of ten seconds for all distant chains. It runs down while the node is behind, and stands still otherwise. Block data of a distant chain fills it.
So does finality, once it has passed every header that the budget was spent on: those chains are then settled, and a withheld chain of last week must not stop the node from refusing today.

Whoever has the sequencer's key can therefore still cause ten seconds of refusals each time that finality has caught up with the last attempt. While the budget is empty, a real distant chain
causes a refusal from its first block, and not from its first header.

## Tests

`TestHeadersAloneCannotKeepANodeRefusingQueries`, which showed it, `TestManyWithheldChainsShareTenSecondsUntilFinalityHasPassedThem` and `TestCatchingUpLeavesTheWholeBudgetForTheNextDistantChain`.
The outside check's `withheld` passes, with a refusal of 9.9 s.

## Cost

None but the later refusal above.

## Review

Someone who did not write the fix read it against promise 3, and found no breach. That an empty budget makes a distant chain count from its first block follows from "more headers alone never renew it".
The sooner finality comes, the more often the sequencer's key can cause ten seconds of refusals, each time with a new chain.
