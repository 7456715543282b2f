# B511. With one of its nodes down, `client.Follower` could hang for ever after a reorg

## How it showed

Found by a tester of the fix of [B422](B422-follower-gives-up.md), on real processes.

A Follower was on a lost branch. One node retained the fork, and the other was down. `Next` neither returned nor failed in 45 s.

## Cause

The long list of blocks was sent only straight after a refusal. So the dead node always got it, and the good one got the short list. A new call of `Next` also began with the short one.

## Fix

Once any node has refused, every node gets the long list until an event comes, also in later calls of `Next`.

## Tests

`TestAFollowerNamesEveryBlockThoughAnotherNodeIsDown`. The tester's case passes on real processes.

## Cost

Each attempt in that time names up to 4,000 blocks, in about 280 kB.

## Review

A tester who did not write the fix tried it on real processes, at `bae3bbd0`. The first case passes, and so does the outside check's `follower`.

The fix brought in another hang. After one refusal every node gets only the long list, so if that takes longer than `Silence` to send, no node is ever heard, even an archive for which the short list would do.
That showed in 3 runs of 3, for 90 s: with 4,000 blocks above finality at 192 kbit/s, and with 900 at 128 kbit/s and a `Silence` of 2 s. The client from before the fix passed both, and this one passed at 1 Mbit/s.
