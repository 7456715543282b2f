# B876. One liar kept a node from a slow honest peer, by being its one supplier

## How it showed

Found by a tester of the fix of [B380](B380-upkeep-on-a-slow-downlink.md#review), on real processes at `5635544c`. It broke promise 42.

With a block of 1 MB every 90 s, and an honest peer of 1.8 times that rate, one liar held a node's head at block 6 of 16.

## Cause

By sending part of a block at once, the liar was chosen for each spell with one supplier, and the honest peer's answer was withdrawn.
The pause between spells was meant to double, but a block or two counted as a gain. So it stayed shorter than the honest peer needed for a block.

## Fix

There are no such spells any more: see [B875](B875-outage-ties-a-node-to-a-slow-peer.md).

## Tests

`fetch.TestALiarThatBeginsFastDoesNotKeepANodeFromASlowHonestPeer` is simulated. With the rule, its node fell four blocks behind. Now it has each block before the next.
So it had with all 24 timetables of the liar that were tried, and before with none. The case was not run again on real processes.

## Cost

That of B875.

## Review

A tester who did not write the undoing saw the new test fail at `760e53eb`, which has the rule, and pass now. That is simulated. The liar's case was again not run on real processes.
