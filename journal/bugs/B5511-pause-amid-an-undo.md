# B5511. A refusal of 15 s amid an undo ends the subscription

**Open.** If a node refuses queries for 15 s while it sends an `undo` of several pages, the subscriber is cut off and never gets it. Resume with `after`.

Kind: lesser. Promise: P78.

## How it showed

A model, as a tester, found `rpc/07` on real processes. Amid an undo of 20 MB the node learnt of 260 more blocks, and refused for 24 s. The subscriber got close 1013.

## Cause

`undoPage` makes no page unless the node is live, and `Event.From` waits for only `pauseTimeout`.

## What would fix it

What a removed block overwrote does not depend on the head, so an event that has begun could be finished in any mode. Only the walk that needs the state at the fork must pause. That has not been tried.

## Test

`feed.TestAnUndoThatHasBegunOutlastsARefusalOfHalfAMinute`, on a fake clock.
