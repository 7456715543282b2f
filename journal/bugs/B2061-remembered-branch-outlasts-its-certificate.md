# B2061. A restored group went on waiting for a silent node's branch that no longer mattered

The choice of a branch has since been [replaced](B1621-restore-loses-a-lighter-branch.md), and its code and the tests below are gone.

## How it showed

Reports `u-branch/01` and `u-branch/04`. Found by a tester (a model) of [B1621's memory of branches](B1621-restore-loses-a-lighter-branch.md), on real processes, each in two runs of two. It was never released.
A node died during the wait. The manual's certificate, for a branch that forked lower, then did not end the wait. Or the group waited for the start of a branch that had since won, which that node had shown while it lagged.

## Cause

A member forgot a silent node's branch only once finality was above its fork, or its tip was the best header.

## Fix

It forgets them all at any later certificate than that node had applied. No branch counts whose tip is on the member's own node's chain, once that node has applied its best header.
A tester (a model) of this fix asked for that last condition, by reading. It could not make the group sign without it in about 12 runs, so the condition has no test.

## Tests

Two cases of `TestAGroupKeepsWaitingForABranchWhoseOnlyNodeHasStopped` were seen to fail without the fix. `TestAGroupWaitsForNoBranchThatANodeHasStoppedShowing` holds that only a silent node is remembered.

## Cost

A certificate below the fork also ends the wait for a silent node's branch, which is then lost as it was before that memory.
