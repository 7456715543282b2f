# B301. After a very long stall of finality a node could stay off the heaviest chain, or refuse for a head that was ruled out

## How it showed

Found by a reviewer of the fix of B260, in random stories.

In the random stories of [B300](B300-losing-block-inside-a-run.md), with an honest peer that had everything. Each case takes a stall, or a losing branch, of over 65,536 blocks at the default.

- A short, heavy chain had won. A heavier one then came, with its tip more than a window above the head, and was never fetched.
- A valid, heavier chain was taken for ruled out, and ignored until the next start.
- A node on a sound disk kept "regaining" a former head that finality had ruled out.

## Cause

- The branch that had lost filled the window, so no headers were asked for. Package `trunk` follows such a chain, but looked only while there was a trunk, and only at the heaviest header, which may be withheld.
- A walk down a rival's headers was refuted if it was at or below the finalized block. Finality can pass a walk on the same chain.
- Only the saved tip was walked, to learn its fate, and that soon changes. The note of a refutation had room for one of the two blocks that the node waits for.

## Fix

- The search also runs while a losing branch reaches the end of the window, and takes in every tip beyond that.
- A walk that finality has passed begins again.
- Every block for which the node refuses is walked, and each has its own note.

## Tests

The first cases are in `TestStoriesOfADeepReorgThatOnceWentWrong`. With `TestAChainThatWinsBeyondALostBranchIsFollowedThoughAHeavierIsWithheld` and `liveness.TestAFormerHeadStaysRefutedWhenALaterTipIsToo`, each part has a test that fails without it. Real processes were not tried.

## Cost

None while finality keeps up. No format has changed.

## Review

Someone who did not write the fix read `candidates` and `outgrown`, and told about 9,000 random stories with checkpoints, skips and snapshots, with and without a trunk (`internal/stages/stories_test.go`). The node always reached the best chain. A refutation could be forgotten, which is [B330](B330-refuted-head-comes-back.md).
The fix was not undone to see its own tests fail.
