# B942. Fragments that nobody can link delay what a node fetches from its only honest peer

The node was 10 to 35 s behind that peer, and could refuse queries meanwhile. It always caught up, and no answer was wrong.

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

From reading the code, and from the requests of a simulated node: the first miss at each gap was a strike (`supplier.miss`), and rested the peer from all work for up to 8 s. Each fragment has a gap of its own.
When the peer woke, it was given further gaps before payloads, and the highest gaps before the one that a certificate awaits. So it was sent to rest again.

## Fix

A first miss at a loose gap, to which only a header that anyone can replay leads, rests the peer from loose gaps alone (`supplier.strikeLoose`), and does not lengthen its other rests.
That rest is as long as before, so fragments are not asked for in a tight loop. The miss still counts as a strike wherever peers are ranked or holders are sought.
A liar that refuses a loose gap stays free for other work, as it would by not claiming those headers, and its first failure there rests it as usual. Without loose gaps nothing changes.

Sorting the gaps that are not `Loose` first had been tried, and changed nothing in the test, since there it is the payload that waits.

The cases above again, on real processes:

| The fragments | What the node needs | Before | After |
|---|---|---|---|
| 30 blocks, submitted to it | a header and a block below a certificate | 20 to 35 s (3 runs) | 1 to 2 s (3 runs) |
| a liar replays one header every 3 s | the same | 29 s (1 run) | 3 s (1 run) |
| a liar replays one every 0.5 or 3 s | a new block that has no segments | 4 to 15 s (6 blocks) | at most 0.1 s (6 blocks) |

## Tests

`fetch.TestFragmentsThatNobodyCanLinkDoNotDelayACertifiedBlock` and `TestReplayedFragmentsDoNotDelayNewBlocks` fail without the fix. The first one's simulated node was 15 s late, and is now 0.6 s.
`TestReplayedFragmentsAreNotAskedForInATightLoop` counts 63 requests in a minute, as before the fix. It fails, with 465, if the peer does not rest from loose gaps.

`TestAPeerThatIsKeptRestingByALostBranchStillGetsItsTurn` and `TestAHeavyHeaderThatNobodyCanLinkDoesNotWasteTheHonestPeersTurns` each relied on the old rest to show that a defence is needed.
Each has a new sibling with certified gaps, which fails without that defence. `lab/defences` runs both.

## Cost

Useful data clears a peer's strikes, and now comes sooner. So during replays a peer that supplies blocks is asked for headers more often: up to about 6 times a second instead of 3 (simulated).

A true gap that is loose still waits for the peer's rest from those, which is at most 8 s. In simulation, with replays and with none or six lying peers, three new blocks at once took up to 9 s
(before: 37), and a single one up to 1.7 s (before: 30).

A gap that a certificate leads to still rests a peer from all work. With a new certificate every 2 s for a block that nobody has, and a peer that claims to be at the tip, a block waited 15 s (simulated). Only the finality key can sign those.

## Review

The fix should stay. It made one attack worse, but liars could do as much before it, by claiming less.

On real processes, with and without the fix, a node with one honest archive had to reach one heavier branch of 30 tiny blocks after another. A liar replayed a fragment every 0.5 s.
Each branch was signed at once, unless the row says otherwise. The machine was overloaded. The times are for each branch.

| Further liars | Runs of each | Without the fix | With it |
|---|---|---|---|
| None, or 12 that refuse at once, or 12 that are silent | 1 of each kind | 10 to 15 s | at most 0.4 s |
| 12 that refuse after 0.8 s, and dial again | 1 | 10 to 15 s | the same |
| 12 that refuse after 0.8 s | 4 | 10 to 15 s | the same for three branches, **then 13 to over 41 s** |
| The same, with blocks signed 2 s apart | 2 | 10 s, then about 5 | 10 s, then 5 to 7.4 |
| 24 such, of which half claim blocks but no headers | 3 | from 10 to over 44 s | from 10 to 40 s |
| 12 such, and six replayed headers whose blocks nobody has | 5 | at most 40 s | at most 40 s |

In the third row the liars used to rest from all work for refusing fragments, and were never asked for a block. Now they are, and hold those requests.
That is [B970](B970-slow-refusals-of-a-clump.md), which is older, and worse with no fragments at all. Beside liars that refuse slowly, the fix gains nothing for a branch whose own gap is loose.

The two tests that are said to fail without the fix do so. The marked test became the first of them, with the same limit, and no other test was changed.
`lab/defences` was run for seven of the download's defences. Six were seen to fail, among them those of the two new siblings. For the seventh see [what is not yet settled](../open.md#not-yet-settled).
Certified gaps, lean nodes, snapshots and thin links were not run on real processes.
