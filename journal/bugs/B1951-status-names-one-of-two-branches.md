# B1951. A restored group's status named only one of two lost branches

The choice of a branch has since been [replaced](B1621-restore-loses-a-lighter-branch.md), and its code and the tests below are gone.

## How it showed

Report `t-fixg/02`. Found by a tester (a model) of the signers' fixes, on real processes. After two lost calls of `Unwind` and a restart of the nodes, the status named only the abandoned branch. A certificate for that removed five confirmed blocks (P90).

## Cause

The leader named the first unknown branch, and a node's restart changes their order.

## Fix

It counts and names all of them. The operator chooses by the last confirmed block.

## Tests

`TestAGroupThatHasLostTwoUnwindsNamesBothBranches` was seen to fail without the fix.

## Cost

The status cuts a reason at 1,000 characters, or about five branches. The nodes list the rest.
