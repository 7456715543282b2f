# B276. Liars could make a node miss every appointment with its honest peer

## How it showed

Found by a reviewer of the fix of B44.

By reading the fix of [B44](B44-besieged-friend.md), and then among scripted peers. Liars that fill a listener's queue can tell when the victim is due there.

1. They named the same time in 384 goodbyes, and left the hellos unanswered. With a peer that is no bootstrap, the node kept none of 100 appointments.
2. They answered 48 feelers just after it had sat down at its bootstrap, and so ended that trial before it had asked for anything.
3. A hostile bootstrap that always said "in a millisecond" was dialled twice a second.

## Cause

Appointments were kept in the order of their making, until 192 dials were open. A new trial displaced the oldest that had not yet delivered.

## Fix

Appointments have a rate of their own, 8 a second, and do not count against other dials. If more are due, they are drawn by lot. A trial of a configured peer is displaced last. After a broken appointment the next is at least 2 s later.

A bootstrap's appointments are certain. Those with other peers are [B310](B310-appointments-with-a-stranger.md).

## Tests

The three cases are in `peerset/siege_test.go`, and each failed before. None was tried on whole nodes.

## Cost

About 300 dials may be open for appointments, beside 96 others. It was 192 in all.

## Review

Someone who did not write the fix found that it did not help a peer even after it had delivered. That, and what the fix had left, is [B310](B310-appointments-with-a-stranger.md).
