# B277. Guests could take a node one peer past `--max-peers`

## How it showed

Found by a reviewer of the fix of B44.

Among scripted peers, a node with a limit of 8 had 9.

## Cause

A node always has one inbound slot. That was counted even when [a guest](B44-besieged-friend.md) had all that the outbound peers had left.

## Fix

Whoever joins, the inbound peers are counted against the limit, and one is evicted if need be.

## Tests

`TestGuestsDoNotTakeANodePastMaxPeers`, which is the first case.

## Cost

On a node with so little room, a guest's stay can be cut short.

## Review

Someone who did not write the fix read each way of joining, and found none past the limit. Seats come out of what the outbound peers leave of it. Where they leave fewer than three places there is no seat and no queue, and a starved caller has only the lottery. No new attack was run.
