# B763. When a segment was late for all, every neighbour answered a probe with the same chunk

## How it showed

Found by a trace of the random worlds (`d759740e:results/worlds.md`) 770053 and 770058, in simulation.

While the publisher's link held a run of blocks back, a node with 95 peers received 50 useful chunks a second and 300 to 400 surplus ones, most of them from thin uplinks that were needed for the stream.

## Cause

A node that has pulled in vain probes ever more peers, to find one that has the segment. Each was asked for any one chunk, and a pull waits at the peer for 3 s. So all of them sent the first chunk that went round.

## Fix

Each probe names one stripe, which no parent owes if that can be (`probe` in `relay/repair.go`). A peer that has the segment has that too. In the same place the surplus is now 120 to 200 a second; the rest comes from pulls that are repeated at other peers.

## Tests

`TestPeersThatAreProbedForALateSegmentDoNotAllSendTheSameChunk`. `TestRepairFindsTheOneHonestNeighbourAmongMany` is unchanged.

## Cost

A probe seldom finds a peer that has only part of a segment.

## Review

Someone who did not write the fix read it at `5635544c`, and saw its test fail when a probe may be answered with any chunk. No older test was changed. No attack was run, and nothing broke.
