# B110. In a very long stall of finality the head stopped

## How it showed

Found by the work on B20, whose fix brought it in.

If no certificate came for about twelve days at the default `--memory`, or three at 256 MiB, the head stopped until one did. That broke promise 5, and was the price of [B20](B20-headers-in-memory.md).
A start in such a stall read every saved header above finality, and so could pass a budget that had been lowered.

## Cause

Every header from the finalized block to the head was in memory, for fork choice and because every such height can be queried.

## Fix

The tree's root no longer has to be final. It stays within 65,536 blocks of the head, and what lies between it and the finalized block, [the trunk](../../docs/storage.md#a-long-stall-of-finality), is on disk only.
No new index was needed, as the state's undo log already names the block at every height above finality.

- Queries, peers' requests, the scrub and repair read the trunk's headers from disk.
- Package `trunk` does a page at a time what the tree cannot see: it links certificates, compares them with the trunk, and gathers and validates a heavier chain that forks there.
- A start reads only as many headers as there is room for, and the rest as the head nears them. Recovery checks the state's chain page by page. So do the checks of retired keys and of a changed rule.
- An import without a certificate no longer stops.

What else could grow with the stall was read through. The state's versions and undo index, and the feed's plans, were already bounded.
The block index was not, as a real run showed: marking a long trunk final kept every page that it changed in memory. A log now ends early once it has changed 64 pages.
What is left in memory is a few dozen bytes for each page of the block index, each file of undo, and each 16,384 blocks of a rival.

Folding long stretches inside the tree was considered. Every user of the tree would then have had to cope with a missing ancestor, also while finality keeps up.

## Tests

The first cases, `TestTheHeadMovesOnInALongStallOfFinality` and `TestAStartWithLessMemoryInAStallOfFinalityKeepsOnlyTheHeadersThatFit`, pass.
`internal/stages/long_stall_test.go` has queries at every height, certificates, reorgs, invalid and withheld rivals, power cuts and damage, with 20 headers in memory. `FuzzEventsOnAFoldedChain` mixes them, with 3.

The first case was run again with three real nodes, the default `--memory`, and tiny blocks from `lab/longchain`, once each and before the block index was put right:

| Case | Result | Most resident |
|---|---|---|
| A new node, and 700,000 blocks of which ten are final. The head used to stop at 589,834 | live at the tip; queries at heights 10 and 300,000 took under 2 ms | 237 MiB |
| A start on that chain with no state | the same head | 316 MiB |
| A heavier chain that forks at block 1,000 | two nodes removed 699,000 blocks and followed it, in 90 s | 627 MiB |
| A certificate for block 500,000 of the lighter chain | all three refused at once, and were back at its tip in 30 to 80 s | 805 MiB, of the 1,280 allowed |

Three tests held the old limit, and were replaced. `TestWithheldCertificatesDoNotFillMemoryWithTheHeadsChain` now counts the headers in memory, where it had the head stop.
`TestANodeWarnsOfEachLongStallOfFinality` looks for the new warning. `offline.TestAnImportWithoutACertificateGoesOnBeyondTheHeadersThatMemoryHolds` has the import finish.
The stages' test node accepts a move of the head that lists no removed blocks, but only in tests that lower the bound.

## Cost

None while finality is within 65,536 blocks. Beyond that:

- The disk grows by each block and its undo for as long as the stall lasts. Before, that ended with the head.
- Each certificate for a height in the trunk has queries refused for one read of the state.
- A reorg that forks in the trunk cannot be listed, and so ends every subscription to `heads` with an error. Queries are refused while it is validated, and while the new trunk's headers are read.
- A block that a signer submits at such a height is saved even if the node had it, and is not published. Peers fetch its chain once that wins.

No format has changed.

## Review

Someone who did not write the fix read it, and aimed certificates, power cuts and damage at each step of a deep reorg (`internal/stages/long_stall_test.go`). Power cuts lost nothing.
A certificate could make a losing block final, which is [B260](B260-certificate-amid-a-deep-reorg.md), and damage could take answers back, which is [B261](B261-deep-reorg-on-a-damaged-trunk.md). Three lesser faults were fixed too, each with a test there:

- Two certificates that conflict in the trunk did not halt the node if nobody had the lower one's headers. Every run is now linked, and not only the lowest.
- A signer's block was accepted on a trunk that finality had ruled out.
- A certificate at or above the root, which is how a stall usually ends, had queries refused for a read that was not needed.

With the bound forced to 3, 19 tests of the stages failed, and each was traced from the line that failed. They expect a reorg to be listed, validated early or seen by the tree, push blocks that the trunk takes only when it has asked for them,
expect one reason for refusing and get another, or expect one answer with headers where two are needed. In one the node fetched its former head unasked, and in one a read of a header was the first to meet a damaged undo file, and was refused. None was a wrong answer.
Of `swarm`'s seeds, 26 of 30 failed for two refusals: the comparison of a certificate with the trunk, and the recovery that ends a reorg of it. With those two excused, 60 seeds passed.
The contract allows both: the head is not known to agree with finality, or the node is unwinding. A `heads` subscription that ends with an error has missed nothing without being told.

The other uses of the tree's root were read, and none takes it for final where that matters. One is only too careful: if the state is damaged in a stall, and finality then returns before it has been fetched again, a node without a checkpoint may replay instead. That was not tried.

The three replaced tests held the limit that this bug is about, and their successors are as strict. The test node's exception was narrowed: a move that lists nothing must be a reorg.
That showed that subscriptions were also ended when a deep reorg was taken back before they had heard of it, which is fixed.

A second reviewer told random stories of a deep reorg (`internal/stages/stories_test.go`), and found [B300](B300-losing-block-inside-a-run.md), [B301](B301-stuck-after-a-deep-reorg.md),
[B302](B302-answers-taken-back-on-a-trunk.md) and [B303](B303-start-amid-linking-a-trunk.md). The stories have no checkpoint, and their peer has no state to give.
That reviewer agrees about the two refusals. Promise 3 demands the first, as the head is not known to agree with finality until the read ends. The second is the end of an unwind, though the status calls it `syncing`.
The lab's checker was left as it is, since the lab does not lower the bound. The narrowed exception in the test node only adds a check.
That check is stricter than the node in one case, seen in one of 4,800 longer stories: a rebuild went along another branch, and came back by a deep reorg to far above its former head.
Subscriptions to `heads` then end with the error of a deep reorg, though none of their blocks was removed. They miss nothing without being told, so it was left.

## Since then

This fix has been replaced by [a folded tree](../folded-headers.md), with a share of `--memory` ([B931](B931-headers-beside-a-crowd.md)).
