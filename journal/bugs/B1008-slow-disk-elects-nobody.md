# B1008. With one slow disk, a group never elected another leader

## How it showed

Reports `signers/10` and `K66`. Found by a tester (a model), on real processes at `3a3940b7`. With fsyncs of 250 ms on one standby, no block came for 45 s after the leader died, against P91. Starved processors had done the same in tests.

## Cause

A vote takes six fsyncs. Both the call for it and the election ended after four timeouts, so each vote came too late for its round.

## Fix

Votes have a connection of their own, which waits a minute. One that is granted too late makes later rounds twice as long as it took, until a leader is known.
Doubling at each new term was rejected: terms do not grow when it is the pre-vote that is late, and they jump when a member starts. Saving a vote in one write would only move the limit.

## Tests

`TestAVoteCountsHoweverLongItsDiskTakes` was seen to fail without the fix. The script's group elected a leader after 16 s, in one run on a busy machine.

## Cost

One more connection between two members. Leaders that were elected and then lost their lease are [B1342](B1342-starved-leaders-lose-their-lease.md).
`K66` also names commits that were once slow for no known reason, which this does not explain.
