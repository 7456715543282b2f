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
