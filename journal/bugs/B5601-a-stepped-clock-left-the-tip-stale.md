# B5601. After its clock was set forward, a node took its tip for stale for 16 times the step

**Fixed.** It stayed in its mode for an eclipse, though every block came at once.

## How it showed

It is `t-rec/03`, found by a model, as a tester. A real node's clock was an hour behind, and was then set right. A minute later the node was searching for better peers, and admitted a host with three bans. That breaks P70.

## Cause

The peer set compares each head's age with the usual age, both by the wall clock. The usual age rose by only a sixteenth of the time that passed.

## Fix

The usual age moves by the difference between the wall clock and the monotonic one since the last head.

## Tests

`peerset.TestAStepOfTheNodesClockNeitherMakesHeadsStaleNorHidesLateOnes`.

## Cost

A suspend looks like such a step. After one, heads that are late by less than its length count as usual, until the first prompt one comes. This decides only the search for peers, and not whether an answer is stale.
