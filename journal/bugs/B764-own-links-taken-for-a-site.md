# B764. Neighbours that were late on their own downlinks took themselves for a site

## How it showed

Found by a trace of random world (`d759740e:results/worlds.md`) 770018, in simulation.

There 119 nodes have 2.2 times the chain's mean rate, and are 3 to 5 s late in each run of large blocks. After a few runs they left the relay in mid-run to elect a leader, and were then 8 to 13 s behind.

## Cause

A node takes itself for one of a [site](B39-sites.md) if it is late, most of its near peers are too, and most far ones are not. That also holds in any region where most downlinks are thin. The lateness of several runs added up to the limit.

## Fix

If large blocks that the relay is delivering have lately queued at the node's own downlink, that link has room for their mean rate, and no far peer has been losing datagrams, then it is no site, and it leaves one that it has joined (`lateOnOwnLink` in `fetch/large.go`).

A node without UDP sees no losses, so the rule does not hold for it. Such nodes are half of those that still fail in that world. The rest is [B40](B40-runs-of-large-blocks.md).

## Tests

`TestNeighboursThatAreLateOnTheirOwnFullDownlinksAreNoSite` in `fetch`. `runs-on-own-links` in `lab/steady` is the world in small. Simulated, it failed in two takes of two before, and now in two of five, by one or two nodes; so it is marked as a test that may fail.
In the world itself no node turned lean after the first 30 s, and 33 nodes failed, against 61 (one run each, with other fixes between them).

## Cost

A true site whose link queues without loss, and still gives each node half as much again as the chain's rate, does not share. Parents that feign a queue can keep a node from its site only while they deliver and it sees no losses.

## Review

Someone who did not write the fix read it at `5635544c`, and saw its test fail without it. No older scenario was changed, and none that had to pass has been marked. No attack was run.
A true site (`d759740e:results/promises.md`) failed on real processes, but for [another cause](B380-upkeep-on-a-slow-downlink.md#review): with that rule taken out and this one in, it passed (one run).
