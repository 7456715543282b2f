# B303. A start amid the linking of a trunk took a sound disk for one that had lost data, and saved blocks were asked for again

## How it showed

Found by a reviewer of the fix of B260, in random stories.

In the random stories of [B300](B300-losing-block-inside-a-run.md). After a power cut a node said that it had lost data, and waited for a new block in spite of `--allow-stale-start`. In others it asked for blocks that it had saved. Both break promise 2.

## Cause

- A start does not put final headers in the tree. If a certificate had been linked part of the way down the trunk, the tree could not vouch for the state, which was taken back block by block to below that run. A state so far ahead looks like a loss.
- So did a state that was still on a trunk which finality had ruled out and deleted.
- A saved header that came again from a peer was in the tree without its saved parts. Those were added from disk, but not once it was final.
- If the root went down during a start, the heights that it had left were not read again.

## Fix

Such a start checks the state's chain from disk, as one with too many headers does. A state that is ruled out shows no loss. Saved parts are added to final headers too. Recovery notes the trunk's heights as unread before it moves the root.

## Tests

The three first cases are in `TestStoriesOfADeepReorgThatOnceWentWrong`, and each fails without its part. The trunk that is ruled out has `TestAPowerCutBeforeAFoldedChainThatIsRuledOutIsUnwoundShowsNoLoss`. Real processes were not tried.

## Cost

After a long stall some pages of headers are read twice; that was not measured. No format has changed.

## Review

Someone who did not write the fix read `headers.Load` and `trunkIsRuledOut`, and told about 9,000 random stories with checkpoints, skips and snapshots, with and without a trunk (`internal/stages/stories_test.go`). No saved block was asked for again. By reading, the change to `Load` does nothing unless some heights are unread. A sibling is open as [B331](B331-checkpoint-replaced-amid-a-reorg.md).
The fix was not undone to see its own tests fail.
