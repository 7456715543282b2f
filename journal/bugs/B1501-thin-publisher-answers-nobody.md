# B1501. Behind a thin publisher of tiny blocks, no node of a new network went live

**Partly open.** In two draws of eleven the network still took over 35 s to go live.

## How it showed

Found by a developer (a model) who was adding `scenarios/stalls/12-tiny-blocks.yaml` to CI. The publisher has 500 kbit/s up, which is eight times the chain's rate. With seed 1 none of the other 59 nodes was live after a minute. That breaks P42. All of this is simulated.

## Cause

Until it has measured its uplink, a publisher deals every segment in chunks, which for a block of 1.9 KB take ten times its size. It queued 320 to 400 KB of them in its first six seconds.
It then sent new segments whole, but the old chunks stayed in the queue, and drained only by what the chain and the upkeep left. Answers wait behind all chunks, so none left for 20 s or more.
The nodes had the newest blocks, but lacked a few early ones that only the publisher held.

## Fix

When a publisher begins to send small segments whole, it takes back their queued chunks and sends those segments whole too (`uplink.replaceQueuedChunks`). Chunks for a peer that cannot read whole segments stay.

| The last node is live after, s | Seed 1 | 2 | 3 |
|---|---|---|---|
| Before | over 35 | 25 | 28 |
| The publisher declines pulls while it has a backlog (dropped) | 34 | 27 | |
| It declines all pulls (dropped) | over 35 | 27 | |
| The fix | 20 | 19 | 13 |

In two more draws of seed 1 it was 22 and 42 s. In the second the publisher had measured its uplink early, yet 3 to 7 s of segments stayed queued for 20 s, and again no answer left. A full cure would give answers a share of an uplink that chunks fill.

In six further draws it was 17 to 25 s in five, and over 35 s in one. With pulls declined in a backlog as well, two of those six were over 35 s, so that was dropped again.

[A later attempt](../five-stalls-and-a-crowded-site.md) traced more of the cause, and has a fix that is not yet safe.

## Tests

`relay.TestAPublisherThatFindsItsUplinkThinTakesBackTheQueuedChunksOfSmallBlocks` has the rule, and `steady.TestANetworkGoesLiveBehindAThinPublisherOfTinyBlocks` the scenario.

## Cost

A segment of which only a few chunks were still queued is sent again, once.
