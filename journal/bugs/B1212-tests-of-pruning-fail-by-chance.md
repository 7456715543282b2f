# B1212. Tests that wait for pruning failed in one run of 256

## How it showed

Found by the lead engineer (a model): `TestACertificateForAPrunedBlockSucceeds` gave up waiting for block 3 to go. It does so at `3a3940b7` too.

## Cause

A test's node has a random identity, and one identity in 256 has the first 2,048 blocks as its slice of history. The node was right to keep them.

## Fix

The Go tests that need pruning run their nodes without a slice. One that skipped itself in that case now fails.
The scenarios of the outside check still draw their identities, and were not searched for the same dependence.

## Tests

The same tests, with the same limits.

## Cost

None.
