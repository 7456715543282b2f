# B942. Fragments that nobody can link delay what a node fetches from its only honest peer

**Open.** The node is 10 to 35 s behind that peer, and may refuse queries meanwhile. It has always caught up, and no answer was wrong.

## How it showed

Found by a tester, on real processes. In one run of the outside check's `shuffled` with two nodes, one refused queries for about 85 s, for want of the header that linked a certificate. Its peer had that header.
It also held scattered blocks of a heavier branch that nobody could link. The 85 s were not seen again. These cases were, each with one honest peer on loopback:

| The fragments | What the node needs | With them | Without |
|---|---|---|---|
| 30 blocks, submitted to it | a header and a block below a certificate | 15 to 35 s in 10 of 11 runs | 1 to 3 s (11 runs) |
| a liar replays one header every 3 s | the same | 31 and 32 s, refusing for the first 16 | at most 3 s (2 runs) |
| a liar replays one every 0.5 or 3 s | a new block that has no segments | 10 to 16 s (9 blocks in 3 runs) | 0.1 s (6 blocks) |

Blocks that came by the relay were not held up: in five runs beside such a liar, the node was never more than one behind. Only the sequencer can sign such a branch, but anyone can replay its headers.

A node with an honest peer and an ample link is to reach the tip and stay there (promise 5, P42).

## Cause

From reading the code, and from the requests of a simulated node: the first miss at each gap is a strike (`supplier.miss`), and rests the peer from all work for up to 8 s. Each fragment has a gap of its own.
When the peer wakes, it is given further gaps before payloads, and the highest gaps before the one that a certificate awaits. So it is sent to rest again.

## Fix

None. Sorting the gaps that are not `Loose` first was tried only against the test, and changed nothing, since there it is the payload that waits. A miss at a loose gap probably must not rest a peer from other work.

## Tests

`fetch.TestBugFragmentsThatNobodyCanLinkDelayACertifiedBlock` is expected to fail: its simulated node is 15 s late. In its control, `TestWithoutFragmentsACertifiedBlockIsFetchedAtOnce`, that is 0.15 s.

## Cost

None.
