# B630. Memory for an event's writes was taken from the subscribers that were being spared

## How it showed

Found by a tester of the fix of B562, which caused it, on real processes.

At one block of 104,854 tiny writes, none of 40 Followers on 2 Mbit/s passed it in 90 s, where 18 had before that fix. Nor did the cases of B562 on slow links pass.

## Cause

`TryHold` charged the memory as for bytes that exist already. That makes room at once, by closing even [the connections that are spared](B542-slow-subscribers-close-each-other.md).

## Fix

It takes the memory only if that is free.

## Tests

`jsonrpc.TestBugTheMemoryForAnEventsWritesIsNotTakenFromThoseWhoAreSpared`. On real processes, in one run each, all 40 passed in 69 s, 100 at 100 addresses in 74 s, and the two cases of B562 in 11 and 23 s.

## Cost

None known.
