# B4381. A test stopped geth amid a fork choice, and then expected reads

**Fixed.** The test first has the follower take one more block.

Kind: lesser. Promise: none; a fault of the test.

## How it showed

`TestWalletsGetTheLastHeadThoughGethHasStoppedBeforeTheNode` failed once in a full CI. Its log had an unanswered `engine_forkchoiceUpdatedV3`, and then two minutes of refusals.

## Cause

The rig begins with a reorg. The step that follows one ends by passing on the final block, after wallets can already see the new head. The test could stop geth just then.
A choice that gets no answer may yet be carried out, so the follower refuses reads until it has seen geth at a live node's head. The test had cut off the node.

## Fix

A further block comes in a later step, so the first has ended. The faults and the assertions are unchanged.
A second reader, a model, found the test as strict, and that [the guide](../../docs/execution-clients.md) did not state this refusal. It now does.

## Test

With 100 ms of sleep before that choice, the old test hung in 3 runs of 8, and the new one passed all 8.
