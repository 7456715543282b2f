# B5210. A node whose only peer was the publisher kept falling behind

**Fixed.**

## How it showed

A model, as a tester, found it on real processes, with no fault and no overload. The node refused for 15 to 24% of the time, while the publisher's five other peers stayed within 1 s. `695a081f` does the same. At five times the rate it does not show.

## Cause

The publisher could spare it about 18 stripes of the 32 that a segment needs. So it waited for each block, and then fetched all of it, behind those useless chunks. Once far behind it left the relay, caught up, and began again.

## Fix

A node with up to three peers leaves the relay once it has had to fetch a block, for as long as they offer it under 32 stripes in all (`Relay.Short`). It then fetches each block at once.
Simulated, on five seeds, it was at most one block behind after the first 40 s. This also ended [B4036](B4036-newcomers-starve-behind-a-cap.md).

It was not run again on real processes.

## Test

`steady.TestANodeWhoseOnlyPeerIsAPublisherWithRoomStaysAtTheTip` failed on each of its three seeds without the fix.

## Cost

A busy parent offers stripes a few at a time. A node with only such parents, which has missed one block, now goes on fetching until they have room for all.
