# B177. Feeders could hold a lean node where none of its rules saw it

## How it showed

Found by reviewers of the fixes of B38 and B39.

Both were simulated.

- Feeders offered each block 4 s late. After 35 minutes the node was still lean and 4 s behind, beside a relay that worked.
- The chain stopped while the node lacked its last two blocks, and followed a false leader. An honest peer had them, and they came after 134 s.

## Cause

A lean node tried the relay only at a moment when it was on time, and its probation ends only at 6 s. Between the two it stayed for good.

All its rules go by the signed times of the blocks that it lacks, and those do not grow when the chain stops. Only the rota helped, which a follower uses once in two minutes.

## Fix

A node stops being lean if no such moment comes within a minute of when its try was due, or if it still lacks a block 10 s after the last new header.

## Tests

In `fetch`, `TestFeedersThatKeepALeanNodeJustInsideItsProbationDoNotKeepItFromTheRelay` and `TestALeanNodeThatFollowsAFalseLeaderGetsTheLastBlocksOfAChainThatStops` are the first cases. They failed before, and pass.

## Cost

Thin networks that are behind when the chain pauses must turn lean again afterwards; that was not measured. Feeders can still keep a node up to 6 s late until its try is due, which takes 16 to 32 minutes.

## Review

Someone who did not write the fix read it, and took out each of its two rules; the test of each then failed. The defence *No claim keeps a node lean for good* now names another test, and that one fails without it too. No new attack was run, and no break was found.
