# B1950. A released or restored group waited for a branch that it had unwound

The choice of a branch has since been [replaced](B1621-restore-loses-a-lighter-branch.md), and its code and the tests below are gone.

## How it showed

Report `t-fixg/01`. Found by a tester (a model) of the signers' fixes, on real processes. One signer was down while the others unwound 3 blocks and confirmed 40. After a release the group signed nothing, and the status told how to keep the 3. That certificate removed the 40 (P90, P91).

## Cause

[The fix of B1621](B1621-restore-loses-a-lighter-branch.md) counted every fork after the journal's end.

## Fix

A node says whether a branch's tip is dated before its best header, and such a branch causes no wait. The status and the manual no longer say which chain is right, but how to find it.

## Tests

The case "after the journal's end" of `TestABranchThatWasLeftEarlierStopsNoGroupThatRestarts` was seen to fail without the fix. `TestANodeSaysThatABranchIsDatedBeforeItsBestHeader` holds the node's part.

## Cost

If the dates go backwards across an `Unwind`, a lighter branch is lost as it was before that fix.
