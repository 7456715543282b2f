# B3085. Three branches of a folded chain pass the bound on headers in memory

**Fixed.** While a node whose finality had stalled changed between three long branches, it kept pages of headers in memory that it no longer used.

Kind: lesser. Promise: none; the bound is the tests' own.

## How it showed

A developer (a model) added a timer to the stages, which changed the order in which their test harness draws jobs. `TestARivalOfAFoldedChainThatCannotStandNeverTakesTheHead/a_wrong_root` then failed with 103 headers, against a bound of 100.

That test counted at one event in 32. Counted at every event, `28fb20fa` passes its bounds too, with 125 headers against 100, and 167 against 152.

## Cause

A tester (a model) listed the pages at each peak, and who had asked for them. There were three causes.

1. The pages of the state's last job stayed pinned until its next. After a job that met an invalid block, that can be for as long as no valid one comes.
2. The page that had last been filled stayed for half a second, though the work had moved on to others.
3. A page cannot be folded until its blocks are committed, and a read that is under way lands meanwhile. That is by design: `window.Slack` reserves 4,096 headers of the budget for it. The tests' bound had no such term.

## Fix

The pin ends once the head has followed and no side branch rests on it. The page that is being filled is given up when another is read.
The peak fell from 125 to 112 of 100, and from 167 to 146 of 152, over 48 other draws of each of the test's four cases.

Two cures for the third cause were thought through and not built. Folding a page around its unsaved blocks would hide the headers whose payloads are on their way, so that each block cost a read of the page.
Dropping a read that lands too early could starve a query or a certificate for as long as blocks arrive.

## Tests

`stages.TestThePagesOfAJobThatHasFailedAreFoldedAgain` and `stages.TestThePageThatWasLastFilledIsFoldedOnceAnotherIsRead` each fail without their fix.

Every test that watches these bounds now counts at every event, and not one in 32. The bound of 152 counts every header, as before. That of 100 now leaves out the pages that await a commit, for the third cause.
Neither number changed. The four cases pass in 100 draws of 100, and the first fails with its own draw if the pin is put back.

## Cost

A page with more branches than the tree has room for may be read once more for each read of another page.
