# B4241. Peers that kept dialling anew took all of a node's polls

**Fixed.** A new peer's turn to be polled comes after those of the peers that were there before it.

Kind: behind. Promise: 5: P41.

## How it showed

A developer (a model) found it by reading, while looking for the siblings of [B4240](B4240-certificate-never-comes-from-a-crowded-peer.md), and showed it in the simulator.
Beside four Sybils that dialled every 3 s, a node did not learn for 75 s that its honest peer had filled a gap.

## Cause

A node that hears of no new header, or needs a block that nobody claims, polls the three peers that it has not polled for longest. A new peer had never been polled, and so came first.
With three new ones every 6 s, an honest peer was polled once and never again.

## Fix

Joining counts as a poll for that order, since each side then sends its status anyway.

## Test

`fetch.TestPeersThatKeepDiallingAnewDoNotTakeAllOfANodesPolls` failed before.
