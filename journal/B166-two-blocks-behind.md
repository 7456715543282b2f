# B166. Liars that hold all of a node's slots can keep it two blocks behind for good

**Open.** A node whose peers all play it the chain 4 s late stays that late, although it visits an honest bootstrap that is on time. To avoid it, pin a peer that you trust.

## How it showed

[B162](B162-seconds-late.md) names this limit. Among scripted peers, a node left a bootstrap that was two blocks ahead after every visit, for an hour. It was not tried on whole nodes.

## Cause

A lead counts only if it is above a third of what the head has gained in 15 to 30 s, so that honest nodes do not rush to a bootstrap that has a block a moment sooner.

## Fix

None. B162 lowered the threshold from 15 s to 5. Counting a small lead that is seen at several visits in a row is left to try.

## Tests

`peerset.TestBugANodeThatIsKeptTwoBlocksBehindNeverStaysWithItsBootstrap` is expected to fail.

## Cost

None.
