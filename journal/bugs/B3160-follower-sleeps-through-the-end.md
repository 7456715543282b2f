# B3160. The storm blamed a node for a follower's own sleep

**Fixed.**

## How it showed

A tester (a model) saw `storm-stalled` break "P33 follower at the tip in the end". The chain had flipped back by 450 blocks 17 s before the end. One follower had drawn "slow" for 13 of those seconds, and so slept for 0.3 s after each event. Whenever it did not sleep, it got up to 120 events a second.

## Cause

The storm gives followers a fixed 8 s at the end, and they went on sleeping in it.

## Fix

They no longer sleep in those 8 s. The limit, the rule, the seeds and their slowness amid the faults are unchanged, and so is the node.

## Tests

The storms. The case depends on timing, and no job provokes it.

## Cost

None.
