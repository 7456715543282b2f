# B176. One network group could take all of a supplier's invitations

## How it showed

Found by a reviewer of the fix of B38.

Twelve identities in one group watched one after another. Each asked for nothing of a large block, which booked the uplink for 3 s, and then ended its watch or hung up. An honest watcher got one invitation in 30 s, where there was room for 120.

## Cause

What a group had booked was kept only in its present watchers. A newcomer began at the front, and since it owed nothing, the turn never moved on to those that did.

## Fix

The account is kept by group, and outlasts the watchers. Up to 1,024 groups are remembered; beyond that, all are forgiven alike.

## Tests

`fetch.TestAGroupWinsNoTurnsByWatchingUnderOneNameAtATime` is the first case. It failed before, and passes. No test reaches the bound of 1,024.

## Cost

Some tens of kilobytes at most. Many groups still get a share each, as in [B45](B45-drained-friend.md).

## Review

Someone who did not write the fix read it, and took the groups' accounts out of the order of turns; its test then failed. So did `TestTheWatchersOfOneGroupShareOneTurn`, so the entry in `lab/defences` that was rewritten still holds that defence. No new attack was run, and no break was found.
