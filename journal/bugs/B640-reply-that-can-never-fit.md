# B640. With little memory a block of many small writes was never served, and asking for it closed slow subscribers

## How it showed

Found by a tester of the fix of B630, on real processes, against P63. It is older than that fix and that of B562.

The block had 104,854 writes. While another address asked for it every 2 s, a Follower on 1 Mbit/s did not pass it in runs of 30 and 60 s, and was closed 15 times in the longer. Without that caller, or with the default memory, it passed in 29 s.

## Cause

The call described the block before it encoded that, and so needed about 14 MiB, where one address may have 12. `makeRoom` closed slow readers before it found that the call could never fit.

## Fix

The reply is encoded straight from the block, into a buffer of the right size. Any block then needs at most five times its payload, which is asked for at once.
A connection that needs over half of the callers' memory is refused without closing anyone.

## Tests

`rpc.TestAnIdleNodeWithLittleMemoryServesABlockOfManySmallWrites`, `rpc.TestABlockEncodesItselfAsTheLibraryWouldWithinTheMemoryHeldForIt` and `jsonrpc.TestBugANeedThatCanNeverFitClosesNobody`.

The first case was run again on real processes, once each. Before the fix all 10 calls were refused, and the Follower had not passed after 60 s. After it all 14 were served, and the Follower passed in 29 s.

## Cost

A call for a block of large writes holds five times its payload while it is encoded, where it held four. The reply is the same.

## Review

A tester who did not write the fix asked a real node with `--memory 256MiB` for full blocks of 104,850 small writes, of 116,500 and 123,792 deletions, of large values and of one transaction, and for empty ones. Each was served, with the right diff, also 48 times to eight callers at once on one address.
In a batch the first two to four were served, and the rest were refused after about 4 s. The node's peak was 136 MiB. Slow subscribers were not tried again.
