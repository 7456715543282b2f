# B3201. One `overrule` ended every check of a restored group

**Fixed.** Only a block or a move shows that a member's disk is current.

## How it showed

Its developer (a model) suspected it, and a tester (a model) showed it on a fake clock and with real members. A majority is restored, and the operator overrules one header.
The leader then neither waited for a peer outside the group, nor looked at the other members' nodes. So it signed rivals of confirmed blocks on another branch, which nobody had overruled (P90).

## Cause

Any entry that committed after a member's start made it current. That was sound while a leader proposed none before its checks. `Overrule` is proposed by one that has failed them.

## Fix

An entry of decisions no longer counts. The next try makes every check again, and passes only the overruled header.

## Tests

`TestDecisionsDoNotMakeARestartedMemberCurrent` was seen to fail without the fix. `TestARestoredGroupThatOverrulesOneHeaderStillCarriesOnFromAHeavierOne` holds the sequencer's side.

## Cost

A restored group that hears no peer outside it still waits after an `overrule`.
