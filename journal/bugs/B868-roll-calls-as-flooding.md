# B868. Two neighbours that both called `tessel_freshStatus` dropped each other for flooding

The roll call has since been deleted, with this fix and its tests. Only [a group](../group-member.md) now fails over, and it does not go by what peers know.

## How it showed

Found by the review of [B866](B866-signing-beyond-a-cut.md), on real processes.

A signer made two blocks a second, and a monitor polled `tessel_freshStatus` on its only peer. After 20 to 37 s one node dropped the other for sending too many messages, and the chain paused for 5 s. No data was lost.

## Cause

A peer may send two pings, pongs and the like in a second. One roll call a second in each direction used up all of that.

## Fix

The answer that a roll call awaits is not counted. The node that asks sets the rate of those itself.

## Tests

`peerset.TestNeighboursThatBothCallTheRollStayConnected`, which failed before. The tester's case ended in a drop after 36 s before the fix, and in none within 170 s after it (two runs).

## Cost

None. A node of the earlier version still counts those answers.

## Review

A tester who did not write the fix reran the case at `4afbb7df`, on real processes: 370 blocks, no drop, and no gap over 0.5 s (one run).
A peer that repeated its answer 500 times was dropped for flooding, so the exemption cannot be reused. The test fails without the fix. Nothing broke.
