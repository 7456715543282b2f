# The changes subscription, and a fleet behind a balancer

## The problem

The only way to learn of a change was to ask again, or to download whole blocks as JSON. A stream has to survive three things: reorgs, slow readers, and moving to another node.

## Pull, not push

A queue for each subscriber needs a bound, a second path for catching up after `after`, and a hand-over between the two that misses nothing.
Here a subscriber is only a position. It asks for the event after that block, which comes from the block store through a small cache of indexed diffs.
Following, catching up and resuming are then one path, a slow reader holds nothing, and an embedder uses the same type. We did not build the queue.

## Undo

The node keeps no state for a branch that it has left. We could have recorded every block's old values as it is applied, but that is work on the tip's path for every node,
subscribed to or not. Instead, what a removed block overwrote is either an earlier write on its branch or the state at the fork, which is retained since a reorg never goes below finality.

The price is a race: finality can pass the fork soon afterwards. So the whole undo is worked out at once, and the state answers for a block longer than it promises.
A subscriber that still loses is cut off with `-32004`, and resumes with `after`, taking the blocks back itself. A client needs that ability anyway, for a node that never saw its branch.

## What the client adds

A node that is behind resumes from an older block and repeats some. `Follower` drops the repeats, so its reader goes back only when the chains really differ, and then gets a `Rewind`.
An event's `finalized` is the newest final block *that the subscriber has*, not the node's. With the node's, a reader that discards undo data below it could be left unable to finish a reorg.

## Readiness

`/readyz` used to hold two drops in a minute against a node for 10 s. Drops come from reorgs, which reach every node together, so the rule took whole fleets out of service.
It is deleted: balancers have their own hysteresis.

## Measured

FIGURES
