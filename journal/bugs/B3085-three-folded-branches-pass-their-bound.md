# B3085. Three branches of a folded chain pass the bound on headers in memory

**Open.** While a node whose finality has stalled changes between three long branches, it briefly holds about a quarter more headers than its tests allow.

Kind: lesser. Promise: none; the bound is the tests' own.

## How it showed

A developer (a model) added a timer to the stages, which changed the order in which their test harness draws jobs. `TestARivalOfAFoldedChainThatCannotStandNeverTakesTheHead/a_wrong_root` then failed with 103 headers, against a bound of 100.

That test counts at one event in 32. Counted at every event, `28fb20fa` passes its bounds too, with 125 headers against 100, and 167 against 152. The sampling had missed that.

## Cause

Pages that are in use are never folded, and each holds the headers of every branch. Up to five full pages were in use at once, with three branches in most. The bound leaves room for fewer.

## Fix

None yet. Either fewer pages must be in use at once, or a page in use must be able to fold a dead branch.

## Tests

`stages.TestBugThreeBranchesOfAFoldedChainFitTheirBoundAtEveryEvent` is expected to fail. The test above is unchanged, and fails for as long as its sample falls on such an event.
