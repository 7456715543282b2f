# B970. Peers that refuse slowly keep a node from a clump of blocks for over a minute

It took many blocks that were signed at once, and no later one. No wrong answer was seen.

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

A refusal multiplied a peer's cost, which for a tiny block nearby is a few milliseconds, while an archive pays a whole second more. So a liar that had rested always looked cheaper, though each try took 0.8 s.

## Fix

A peer now pays twice the time that its last refusal took, for each failure in a row (`cost` in `fetch/plan.go`). The simulated node needs 8.8 s where it needed 43, which is one try for each liar, and 13.1 s if they dial again. Real processes were not run again.

Tried, and dropped:

- Calling a download late once the best header had been awaited for 5 s. Alone it gave 36 s, and beside the fix nothing.
- Passing over all inbound strangers after one slow refusal. That gave 0.6 s, but honest neighbours at a site refuse after 0.6 s too. In `thin/small-site` a node was then 55 s late on two seeds of three.

## Tests

`fetch.TestSlowRefusalsDoNotKeepANodeFromAClumpOfBlocks` fails without the fix. `TestAClumpOfBlocksIsFetchedAtOnceFromAnArchive` is its control.

## Cost

An honest peer that took long to refuse is asked after others, until it next supplies a block.
