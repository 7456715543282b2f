# B1341. Replayed datagrams forced a group's blocks onto TCP, and drew repairs

## How it showed

It is the second case of `K38`, and was known only by reading. A developer (a model) showed it in unit tests. One datagram of each of 64 old parcels pushed a new one out of a member's inbox. One request for a repair drew four.

## Cause

Datagrams were authenticated, but a member did not remember which it had seen.

## Fix

It remembers the ID of each parcel and request under its present key, and draws another key after 65,536. A counter in the ID would need less memory, but a member of `3a3940b7` draws its IDs at random.

## Tests

`TestReplayedDatagramsPushNoParcelOut` and `TestAReplayedRequestDrawsNoRepair` were seen to fail without the check.

## Cost

About 1 MB of memory. At each new key, which is every two hours on the fastest chain, one block can reach that member a timeout late, and blocks go by TCP for a second or two. That was not measured.
