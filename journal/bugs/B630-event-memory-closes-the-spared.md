# B630. Memory for an event's writes was taken from the subscribers that were being spared

## How it showed

Found by a tester of the fix of B562, which caused it, on real processes.

At one block of 104,854 tiny writes, none of 40 Followers on 2 Mbit/s passed it in 90 s, where 18 had before that fix. Nor did the cases of B562 on slow links pass.

## Cause

`TryHold` charged the memory as for bytes that exist already. That makes room at once, by closing even [the connections that are spared](B542-slow-subscribers-close-each-other.md).

## Fix

It takes the memory only if that is free, or can be freed without closing anyone who is spared.

## Tests

`jsonrpc.TestBugTheMemoryForAnEventsWritesIsNotTakenFromThoseWhoAreSpared`. On real processes, in one run each, all 40 passed in 69 s, 100 at 100 addresses in 74 s, and the two cases of B562 in 11 and 23 s.

## Cost

None known.

## Review

A tester who did not write the fix read it, and checked that its test fails without it. No earlier test was changed. They ran the same block on real processes at `c376e1e8`, once for each case:

| Followers | Link | `--memory` | All had passed after |
|---|---|---|---|
| 40 at one address | 2 Mbit/s each | default | 68 s |
| 100 at 100 addresses, while another caller got the block 30 times, each within 1.1 s | 4 Mbit/s each | default | 76 s |
| 10 at 10 addresses, 45 s after 10 on 300 kbit/s had begun | 8 Mbit/s each | default | 4 s |
| 20 at one address | loopback | 256 MiB | 1 s |
| 4 at one address | 8 and 1 Mbit/s each | 256 MiB | 11 and 84 s |
| 4 at one address, 45 s after 3 there on 500 kbit/s had begun | 8 Mbit/s each | 256 MiB | 22 s |
| 10 at 10 addresses; 20 at 20; 30 at 3 | 8 Mbit/s each | 256 MiB | 23, 50 and 86 s |

They found no harm from the fix. By reading, `askOnce` passes those who wait in the queue, but only for a subscriber that has just been given the first part.

With 256 MiB, beside a caller that kept asking for that block, only 11 of 20 Followers passed it in 120 s, and 4 of 10, both with and without a kill of the node. At `cdf3fc30`, before the fix of B562, none of the 20 did.
That had [another cause](B640-reply-that-can-never-fit.md).
