# B1064. A member of three that was lost in its move could be neither replaced nor removed

## How it showed

Report `t-signers/02`. Found by a tester (a model) on real processes. `add` and `remove` each demanded the other first, so the group had two voters for good (N69). The fix of [B1000](B1000-moves-shrink-the-quorum.md) caused it, and no release had it.

## Cause

`add` waits until all members vote, and `remove` demanded three voters even if the member had no vote.

## Fix

`remove` drops a member of three that has no vote. The voters stay the same, and a block still needs two. The refusal of `add` names that step.

## Tests

`TestAMemberOfThreeThatIsLostInItsMoveIsReplaced` was seen to fail without the fix.

## Cost

In this one case the operator removes before adding.
