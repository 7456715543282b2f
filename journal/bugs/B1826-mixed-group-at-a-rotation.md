# B1826. A half-upgraded group confirmed blocks of a key that only a minority listed

**Fixed.** Members older than `28fb20fa` are refused by name.

## How it showed

Report `t4-group/07`. Found by a tester (a model) of the group's runbooks, on real processes. One member of three was upgraded, and only it listed a rotation. It had 36 blocks of the new key confirmed, which the other nodes refused, and the chain stopped (P91).

## Cause

A member of `3a3940b7` names no keys, and [counted as agreeing](B1350-unheard-members-count-as-agreeing.md) with any file.

## Fix

At `28fb20fa` such a member did not count for the first block of a new key. The converse had no fix: it sends the same whether or not it lists a rotation that the leader lacks.
So it is no longer spoken to. Its reports, its calls and its messages to Raft are refused, it counts in no roll call, and the code that served it is gone. Its directory still opens.

## Tests

`TestAMemberOfAReleaseBefore28fb20faIsRefusedByName` was seen to fail without the fix.

## Cost

A group of `3a3940b7` upgrades through `28fb20fa`, or all at once.
