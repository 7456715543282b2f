# B893. A block that was lost as the head froze the node when its branch won again

## How it showed

Found by a tester of the core, on real processes. A bit of the head's diff was flipped, and a read found that. A rival won, and then the first branch grew heavier. No peer had the damaged block.
The node said that it was fetching a heavier chain, refused queries with no end, and did not apply the rival's children.

## Cause

A lost block that is applied still counts as whole, since the head does not need it. Nothing undid that when the state left it, so the best ready chain was one that could not be applied.

## Fix

When the state leaves a block whose payload is not held, that block is no longer whole (`Head.SetApplied`). It is then fetched like any other.

## Tests

`TestABlockThatWasLostAsTheHeadIsMissedWhenItsBranchWinsAgain` fails without the fix. The outside check's `lost-and-left`, which showed the bug, passes.

## Cost

None.

## Review

A tester who did not write the fix tried to have a node leave its lost head for an invalid rival, after which it could not go back. On real processes the head or the block two below it was spoilt, with or without a read to find that,
and a heavier branch with a wrong root followed. All eight nodes stayed live at their head, as a rival is judged before the state moves, and none answered lower after a kill. In the stages' harness that held for rivals of up to 2,000 blocks.
The test fails with the change taken out. `lost-and-left` was not run again.
