# B3601. A subscriber could lose its fork while it was reading undos

**Fixed.** Every undo gives the fork that its subscriber is bound for all of its time again.

## How it showed

A model that tested the feed found it by reading, before any release. A subscriber that takes over five minutes for a deep reorg could end with `-32004`, though it had never paused for that long.

## Cause

Only a read of the state renewed a fork. Since [undos come from the state's history](../lagging-subscribers.md#undo), one that matches no key reads nothing, and a narrow filter's later undos are no longer made beforehand.
After two reorgs, a read also renewed only the fork at which its own block was removed, which may be the higher one.

## Test

`TestEveryUndoKeepsTheForkThatItsSubscriberIsBoundFor` holds the feed's part, and `TestAForkIsKeptWhileUndosAreReadFromIt` the applier's. The five minutes were not waited out on a real node.
