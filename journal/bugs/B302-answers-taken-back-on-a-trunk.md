# B302. In a very long stall of finality, a rebuild or a start could end below the former head

## How it showed

Found by a reviewer of the fix of B260, in random stories.

In the random stories of [B300](B300-losing-block-inside-a-run.md), which looked for siblings of [B261](B261-deep-reorg-on-a-damaged-trunk.md). After damage a node answered at a worse block than before. After a power cut it did not regain its head without a peer.

## Cause

- A rebuild took a former head that was no longer in the tree for one that finality had passed. A root that slides up another branch removes it too. Listeners then heard of no reorg either.
- A former head was refuted by mistake, which is [B301](B301-stuck-after-a-deep-reorg.md).
- When finality ruled out a rival that the node had only just switched to, the former chain was given up with it.
- A start walked its saved tip only if no other rival had been chosen first, and no better header was waiting for its block.
- The node could go live while a commit was replacing a saved tip that was ruled out with one below its head.

## Fix

A rebuild waits for its former head until finality has passed that height, or a walk has refuted it. If the root has slid past the fork, listeners are told of a reorg that cannot be listed.
A start puts its saved tip before every other rival. The tip that is being saved counts, besides the one on disk.

## Tests

The first cases are in `TestStoriesOfADeepReorgThatOnceWentWrong`. With `TestARebuildWaitsForAFormerHeadThatHasLeftTheTree` and `TestAStartRegainsItsHeadThoughABetterHeaderIsWithheld`, each part has a test that fails without it. Real processes were not tried.

## Cost

The node refuses until it has the lost blocks of its former head again. No format has changed.

## Review

Someone who did not write the fix read `mustRegain`, `EndRebuild`, `passOver` and `HeadOutrunsTip`, and told about 9,000 random stories with checkpoints, skips and snapshots, with and without a trunk (`internal/stages/stories_test.go`). No answer was taken back. By reading, the new wait in `HeadOutrunsTip` arises only while the saved tip is being lowered, and the next commit ends it.
The fix was not undone to see its own tests fail.
