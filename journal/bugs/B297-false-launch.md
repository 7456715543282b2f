# B297. One subnet could make a node that had just started drop the peer that supplied it

The rule that it abused has since been [deleted](../one-search.md#the-launch), and its tests with it.

## How it showed

Found by a reviewer of the fixes for thin networks.

In a test, visits from one subnet left a node that had just started 5 of its 20 inbound peers. In another, with visits from many, it dropped the only one that supplied it.

## Cause

The fix for [B200](B200-thin-bootstraps.md) counted visits, whoever made them. And it leaves four slots, of which the share that is protected for usefulness rounds down to none.

## Fix

Visitors count by subnet, and the most useful inbound peer is protected however few the slots.

## Tests

`TestOneSubnetCannotMakeANodeThatHasJustStartedShedItsPeers` and `TestVisitorsDoNotCostANodeThatHasJustStartedAPeerThatSuppliesIt` in `peerset` are the first cases. Both fail without the fix, and pass with it.

## Cost

A network that starts within fewer than 16 subnets does not get B200's rule. Attackers with that many can still set it off, for the first 30 s.

## Review

Someone who did not write the fix tried to break it, by reading only. The list of visitors is bounded, and a peer is left to evict at any number of slots. Each test fails without its rule.
The most useful peer is still evicted if it is failing, and a liar that has supplied more takes the one protected place.
