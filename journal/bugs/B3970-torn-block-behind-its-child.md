# B3970. A half-sent streamed block was not sent again if a part of its child had come

**Fixed.** A new leader's node publishes a block again if only some of its segments have come, whatever has come of its descendants.

## How it showed

CI's `group-failover` with streaming failed after an unrelated change had drawn its chances anew. The lead developer (a model) then ran eight seeds, of which five missed the limit of 2.5 s.
One block held all later ones back, since every node had to fetch it by hash. `1757ca8f` had the fault too, with 8.1 s on seed 4. That was before any release.

| Worst pair, simulated, s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| With the bug | 4.5 | 1.8 | 2.2 | 3.1 | 5.6 | 3.3 | 9.8 | 3.2 |
| Fixed | 1.9 | 1.8 | 2.2 | **2.9** | 1.7 | **3.3** | **2.9** | 2.3 |

Whole blocks took 1.5 to 1.7 s on four seeds, before and after.

## Cause

The node took any segment of a descendant to show that a block had left, since each stripe leaves in order. But the child can come from a later publisher, or from a standby that has coded it again.
And a publisher that dies repairs no loss, so 17 stripes of one segment can be followed by all of the next.

## Fix

What has come of the block itself counts first. A descendant speaks only for a block of which no segment has come.

That leaves a block of which no segment is whole, as a second reader (a model) showed with 31 chunks of one. Counting any chunk as well was worse, since standbys often hold too few stripes of blocks that did leave.
The same seeds then gave 5.8, 1.8, 4.8, 3.0, 1.5, 3.3, 2.9 and 2.7 s. That is "Try sending a block again if any chunk of it has come", and its revert.

The seeds that still pass 2.5 s are [B3971](B3971-streamed-block-waits-for-two-leaders.md).

## Test

`TestAHalfSentBlockIsPublishedAgainThoughItsChildHasCome`, and `TestNoBlockIsHeldUpWhenAGroupLosesItsLeaderAndThenTheNext`.
