# B25. Opening the state ignored `--memory`

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A state that had been saved under a large budget loaded all of its saved pages under a small one. The operator's guide advises just that: catch up with much memory, then run with less.

## Cause

The checkpoint holds the pages that were in memory, and they exist nowhere else. They left memory only when a write passed through them.

## Fix

If the saved pages do not fit, they are read one at a time, and those that the budget has no place for are appended to the tree's log. Until the next checkpoint the old one stays valid.
Setting a damaged state aside now reads only the checkpoint's header.

The copying of a damaged state writes nothing there, and reads the saved pages from their file as it needs them. The `tessel db` tools have no budget, and still load them all.

## Tests

The first case, `state.TestBugAStateOpensWithinASmallerBudgetThanItWasSavedWith`, now passes. `TestPagesThatDoNotFitASmallerBudgetGoToTheLogAsTheStateOpens` fails without the fix.
The model test draws a new budget at each start.

## Cost

Such a start writes the pages that it sheds, and so needs that much free disk.

## Review

Someone who did not write the fix tried to break it. Copying a damaged state still held all its saved pages, and at first their file too, whatever the budget. They now stay in the file, behind an index that the budget does not count.
In `state.TestTheRemainsOfAStateAreReadWithoutLoadingItsPages` that holds 2.4 MB where it held 24.2. Each chunk that is copied reads its pages again; the time has not been measured.

The shedding itself held under power cuts. But no test saw a checkpoint lose the pages that were shed, if the log's end was not noted, and only some runs of the model test if their epoch was not.
`TestACheckpointStraightAfterASmallerBudgetKeepsThePagesThatWentToTheLog` now fails for either. By reading, the tools never shed.

Another person then tried to break the reading of saved pages from their file, and found nothing. `TestRemainsGiveEveryRetainedHeightOrNothingWhateverBefallsTheirSavedPages` reads every retained height under many budgets,
with that file sound, doubled, flipped, zeroed in part or cut short. It ran once with 400 seeds, and keeps 8.
