# B543. After one refusal, a Follower on a slow uplink hung on its own long list of blocks

## How it showed

Found by a tester of the fix of B511, on real processes.

One node had pruned the blocks, and an archive had them. At 128 kbit/s and a `Silence` of 2 s, every later attempt timed out while the list of 900 blocks was being sent.

## Cause

Since the fix of B511, every node got only the long list until an event came.

## Fix

If an attempt with the long list gets no answer, every node is next asked with the short one. Refusals of that do not count towards giving up.

## Tests

`TestAFollowerGoesBackToItsShortListIfTheLongOneGetsNoAnswer`. The tester's case passes on real processes.

## Cost

On such a link a Follower does not find out that no node retains its blocks, and goes on retrying.

## Review

A tester who did not write the fix saw it hold on real processes with 4,000 blocks, 128 kbit/s and the default `Silence`.
**It does not if the node hangs up first, or the caller's context ends first:** see [B561](B561-long-list-that-fails-otherwise.md).
