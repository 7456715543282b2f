# B22. Superseded stream attempts grew the disk without bound

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

When the sequencer streamed an attempt after each block and then superseded it, a state of 32 MB took 832 MB after 25 blocks.

## Cause

While a block is applied speculatively, the cleaner works on that version, so as not to waste it. If the attempt was superseded the cleaning went with it, and was next done in another attempt.
Likewise, a branch that replaced the head discarded whatever had been cleaned since it forked.

## Fix

Cleaning that goes with a discarded version is owed again, and is then done in the head itself, even if that costs a speculation. So at most half of all cleaning is lost.
A branch that is committed does the overdue part itself, in proportion to its diffs, as its blocks would have on the head's line.

## Tests

In the first case, `node.TestSupersededAttemptsDoNotFillTheDisk`, the state now stays between 65 and 101 MB.
`state.TestCleaningThatGoesWithASupersededAttemptIsDoneAgain` and `TestCleaningThatGoesWithAReplacedHeadIsDoneAgain` fail without the fix.

## Cost

After a superseded attempt, the next block may lose its speculation. A reorg takes longer if over 32 MiB of cleaning is overdue. Neither has been measured.

## Review

Someone who did not write the fix tried to break it. The paths that discard a version were read, and nothing was found. The first case passed again, and taking out either half of the fix fails its test.
