# B5830. A crowded site fetched whole blocks of which it lacked a few chunks, and so kept its link overflowing

**Fixed.** The site still needs about a minute after a cold start, which is [B39](B39-sites.md).

## How it showed

The 103 nodes of `thin/crowded-site` were in time in one simulated draw of eight at `daf9f20f`, and in about half at `695a081f`. A model, as a developer, traced it.

## Cause

About 28 of each segment's 32 chunks entered the site. Every node waited seconds before a pull across the link, so the relay gave up, and 9 s late two or three nodes fetched the whole block.
Those copies kept the link's losses near 50%, which kept the chunks out. The site so held the chain's pace, 9 s behind or more, for good.

## Fix

The node with the widest uplink among its neighbours pulls at once, and feeds the others. And a late node fetches from one peer beyond the link at a time. [The journal](../sites-that-arrive.md) has the trace and the figures.

## Tests

`relay.TestBehindALinkThatOverflowsOnlyTheWidestUplinkPullsAcrossIt` and `fetch.TestALateNodeAsksOnePeerAtATimeAcrossAFullLink` failed without the fix. `steady.TestACrowdedSiteReachesTheTipInTimeInSomeDraws` has the site.

## Cost

A neighbour that claims a wider uplink, and pulls nothing, takes the gain from the nodes that it is a peer of.
