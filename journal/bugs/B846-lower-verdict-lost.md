# B846. A rule that passed the highest invalid block erased the verdicts below it

## How it showed

Found by a tester of the fix of B503, by reading, and then shown in a test, against P38. Two blocks in a gap had been found invalid under a checkpoint above both, and the lower one was gone. With a rule that passed the higher one, the node did not halt under a checkpoint below both.

## Cause

Only the highest verdict was saved.

## Fix

The progress keeps the next 64 too, as `InvalidBelow`, and a new rule judges each. The last of a full list always stands, for those that found no room.

The tester also asked about a crash between clearing a verdict and writing `blocks.tail`. By reading, that is safe: the log then goes on beyond the tail, which is not taken.

## Tests

`stages.TestALowerVerdictOutlastsARuleThatPassesTheHighest` fails without the fix.

## Cost

After over 64 verdicts, a node needs a checkpoint at or above the 65th highest, or an empty directory, whatever the new rule says. `blocks.tail` has room only for the highest, so the others are lost with `blocks/`.

## Review

A tester who did not write the fix tried it on real processes, with an embedder's rule that refused two blocks of a gap. The lower one, 40, was then damaged, and the node was started with a rule that passes the higher one and a checkpoint at 30.
With the higher block at 700 it halted, in 3 runs of 3. The program from before the fix was live, and the test fails with it.

**With the higher block at 60 it was live**, in 3 runs of 3, against P38. A step of the repairer reports only the highest invalid block that it has read (`inspection.convict`), so the verdict on block 40 was never saved. With no invalid block above it, the node halted.
The test has each block found under a rule of its own, and so misses that. A list of over 64 verdicts was only read.
That is [B848](B848-one-verdict-for-a-step.md).
