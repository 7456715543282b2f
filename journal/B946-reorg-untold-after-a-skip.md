# B946. After a skip, a `heads` subscriber is not told that its last blocks have gone

**Open.** The subscriber is left believing that blocks of a branch that lost are on the chain. No query is answered wrongly.

## How it showed

Found by a tester of the clients, on real processes.

A node was stopped at block 20, with 10 final. The chain replaced blocks 16 to 20, and went on to 316. The node came back with a checkpoint at 316, beside a peer that had begun there and so had no earlier headers.
A client subscribed to `heads` while the head was still block 20. After the skip it was sent a plain `head` for block 316, with no `reorg` and no error, as for any long step (2 of 2 runs).

With a peer that had the headers, pruned or not, the subscriber was told of the reorg (8 of 8 runs, five of them with a damaged state).

## Cause

`changeTo` in `blocktree/former.go` takes the former blocks below the new root to be kept, unless the tree has seen them ruled out. Without the headers between, the node cannot know.
The checker of the stages' tests excuses just that, as `unjudged` in `checkChange`.

## Fix

None has been tried. The node could end the subscription, as it does for a reorg that is too long to list, when its former head was not final and nothing links it to the new base.

## Tests

`stages.TestBugASkipDoesNotTellOfTheBlocksThatHaveGone`, and `skipped-reorg` in [the outside check](../lab/outside/README.md).
