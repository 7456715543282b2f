# B3604. After a repair of the state, a narrow filter's undos read the whole branch each

**Fixed.** The walk keeps what a narrow filter selects of each block, so it reads each diff about twice.

## How it showed

A model that tested the feed found it by reading, before any release. Without the state's history, the undos of 60 full blocks took 1,677 reads of a diff for a filter that matched one new key in each.

## Cause

One walk used to make the undos of all blocks that fitted in 4 MiB. [The new one](../lagging-subscribers.md#undo) makes a single page.
A wide filter is still quadratic there, and more so than before if several of its pages fit in 4 MiB.

## Test

`TestANarrowFilterReadsEachDiffAboutTwiceThoughTheHistoryIsLost`.
