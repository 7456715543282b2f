# B970. Peers that refuse slowly keep a node from a clump of blocks for over a minute

**Open.** It takes many blocks that were signed at once, and no later one. No wrong answer was seen.

## How it showed

Found by a tester of the fix of [B942](B942-fragments-rest-the-only-peer.md), on real processes. It is older than that fix.
A node had one honest peer, an archive, on loopback. That peer got a heavier branch of 30 tiny blocks, last block first. Liars claimed every block, and refused each request after 0.8 s.

| Liars | The branch was signed | The node reached its tip after |
|---|---|---|
| 12 | at once | over 82 s in 6 of 7 tries (3 runs with that fix, 3 without). One ended at 96 s, and five were stopped, still behind, by 100 s |
| 12 that also dial again | at once | over 84 s (one run with that fix, one without) |
| 12 | at once, and then a block every 2 s | at most 17 s (2 runs) |
| 12 | 2 s apart | at most 11 s (4 runs) |
| 2 | at once | at most 4.1 s (2 runs) |
| none | at once | under 1 s (2 runs) |

A node with an honest peer and an ample link is to reach the tip (promise 5, P42), and a liar that refuses is to cost it only one turn.

## Cause

From reading the code, and not traced. The liars were asked for blocks about once in 0.8 s throughout, so they seem to pass one request among themselves. A stranger that has rested can rank above an archive.
Turns should end that, but `demandForBlocks` calls a download late only if its next block was signed 5 s before the best, or has been awaited for 5 s.
The first is never so in a clump, and the second begins anew with each block that is saved. So a block now and then keeps the download from counting as late.

## Fix

None has been tried. A download could also be late once the best header itself has been awaited for 5 s.

## Tests

`fetch.TestBugSlowRefusalsKeepANodeFromAClumpOfBlocks` is expected to fail: its simulated node needs 43 s. `TestAClumpOfBlocksIsFetchedAtOnceFromAnArchive` is its control.

## Cost

None.
