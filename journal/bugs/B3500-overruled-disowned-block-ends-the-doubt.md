# B3500. Giving up a disowned block ended a restored group's checks

**Fixed.** No entry that an operator can order shows that a member's disk is current.

## How it showed

A tester (a model) suspected it from the fix of [B3201](B3201-overrule-ends-the-doubt.md), and a developer (a model) showed it on a fake clock. A restored group's journal ends with a block that no listed key has signed, and the operator overrules that.
The leader then no longer looked at the other members' nodes, and would sign a rival of a confirmed block that one of them had (P90).

## Cause

That `overrule` commits a move, and any move counted as made by a leader that had passed its checks.

## Fix

A move that gives up a block no longer counts (`Entry.Vouches`). The next block does.

## Tests

`TestARestoredGroupThatOverrulesADisownedBlockStillLooksForLostOnes` was seen to fail without the fix.
