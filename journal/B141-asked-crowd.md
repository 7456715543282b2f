# B141. A crowd of peers that were asked can have a slow inbound peer dropped

**Open.** If hostile peers fill the budget for peers, and over 32 of them (24 at the least budget) hold unfinished answers to requests, a slow honest peer that dialled this node is dropped in the middle of its answer.
A node that has no other honest peer then does not advance for as long as they keep that up, which breaks promise 5.

A peer that the node has dialled is never dropped for one answer, so pin one that can be dialled. Or give a `--memory` of 32 MiB for each peer, at which all reserves fit.

## How it showed

The author of the fix for [B17](B17-phantom-frame.md) named it as a limit, and its review wrote the test, on the budget alone. That the fetcher can have so many requests open is from reading: an overdue one stays open.

## Cause

Until an answer is whole, nothing tells an honest one from a hostile one, and the budget does not hold one for each peer. The oldest goes first.

## Fix

None yet. These were considered, and not built. Ending the newest lets those that came first stay for good. Drawing lots gives a slow peer a chance that shrinks with the time that it needs.
The cure is probably for the fetcher to tell the transport whose turn it is, so that this peer keeps its reserve as a dialled one does.

## Tests

`p2p.TestBugACrowdThatWasAskedDoesNotEndASlowInboundPeer` is expected to fail.

## Cost

None so far.
