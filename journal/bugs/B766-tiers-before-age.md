# B766. On a full downlink a parent sent new chunks before the old ones that its child waited for

## How it showed

Found by a trace of random world (`d759740e:results/worlds.md`) 770018. All figures here are simulated.

In a run of large blocks, a node whose link carried nine tenths of the run's rate lost a second in every second. Its oldest segment had 29 to 31 of 32 chunks for 5 s, while the link was full of useful chunks for 50 later ones.

## Cause

A parent orders chunks by tier, and only then by age. Tiers are there to share its uplink among its children, but they also ordered the queue of a single child.
Where that child's credit was the limit, its stripes in later tiers waited behind every newer chunk of its earlier ones, until the run ended. The child pulls nothing while its downlink is full.

## Fix

When a link has to wait for credit, its oldest chunk trades tiers with the first in its queue (`promoteOldest` in `datagram/send.go`). Each tier keeps its number of chunks. What a publisher deals to a root keeps its place.

Tried, and dropped: pulling a segment that later ones have overtaken. Up to half of the link then went to surplus, and with sparing pulls nothing clear was gained, with this fix or without.

## Tests

`TestAPeerThatItsCreditHoldsBackIsSentItsOldestChunksFirst` and `TestChunksThatTradePlacesLeaveEachTierItsNumber` in `datagram`.
In `scenarios/thin/runs-fill-downlinks.yaml` the worst lag of the median node fell from 4.8 s to 3.3 (one run each).

## Cost

A parent looks through a child's queue whenever that waits for credit. A child that holds back its own credit can so have a large chunk sent in the tier of a small one, but no more chunks in any tier.
In the cold start of `cold-backlog`, surplus rose from 0.24 of the useful chunks to 0.30, and one take of three failed, by the cause of [B767](B767-answers-starved-by-chunks.md). With that fixed it was 0.24 and 0.28.

## Review

A tester who did not write it read the change, and found no way for a child to gain at others' cost beyond what is said above. A chunk that was put last for being denied too often is never taken for the oldest.
The first test fails without the call of `promoteOldest`. No existing test was changed. The runs that cover B766 to B769 together are under [B768](B768-leaving-in-mid-run.md#review).
