# B946. After a skip, a `heads` subscriber is not told that its last blocks have gone

The subscriber was left believing that blocks of a branch that lost were on the chain. No query was answered wrongly.

## How it showed

Found by a tester of the clients, on real processes.

A node was stopped at block 20, with 10 final. The chain replaced blocks 16 to 20, and went on to 316. The node came back with a checkpoint at 316, beside a peer that had begun there and so had no earlier headers.
A client subscribed to `heads` while the head was still block 20. After the skip it was sent a plain `head` for block 316, with no `reorg` and no error, as for any long step (2 of 2 runs).

With a peer that had the headers, pruned or not, the subscriber was told of the reorg (8 of 8 runs, five of them with a damaged state).

## Cause

`changeTo` in `blocktree/former.go` took the former blocks below the new root to be kept, unless the tree had seen them ruled out. Without the headers between, the node cannot know.
The checker of the stages' tests excused just that, as `unjudged` in `checkChange`.

## Fix

A former block below the new root counts as kept only if it was seen to be final, or is the root's parent. Otherwise the move is `Unlisted`, which ends every subscription to `heads` with `-32005`.
That also covers a root that is itself a rival of a former block, where the blocks between the fork and the root were left out of `removed`.

A subscriber to `changes` needed no fix: it is ended with `-32004`, as the node lacks the blocks after its own. By reading, package `client` passes on both errors, and a `Follower` then tries its other nodes.

## Tests

`stages.TestASkipTellsOfTheBlocksThatHaveGone`, with a subscriber to `changes` too, and `blocktree.TestAMoveIsListedOnlyIfTheRootIsKnownToFollowTheBlocksThatAreKept`.
`checkChange` has lost its excuse, so no test of the stages may leave a head's chain without notice. It allows an `Unlisted` move after a skip.
On real processes `skipped-reorg` in [the outside check](../../lab/outside/README.md) now passes, and so does its control (one run each).

## Cost

After a skip without the headers between, subscribers to `heads` must subscribe again even if no block has gone, unless the former head was final.

## Review

A tester who did not write the fix ran it on real processes, at `7e6c0dfc`. **It does not cover a former head that only a replaced checkpoint had made final: [B953](B953-reorg-untold-after-a-wrong-checkpoint.md).**

- `skipped-reorg` passed in four variants. Package `client` returned `api.ErrLimit`, and a new subscription worked (one run).
- No subscription was ended without need. A node that was 300, 3,000 or 40,000 blocks behind on the same chain skipped or mended its state, with its old checkpoint, a new one or none, beside a peer that had the headers (12 runs). Nor was it ended without the headers if the former head was final (one run).
- Six nodes on a running chain, three of them amid reorgs, fetched or mended a damaged state about 100 times. Their subscribers were never ended, and each of about 3,000 notifications followed from the last.
- A repair of the state ends the subscription just as a skip does, if it goes to a new checkpoint without the headers between (one run).

Both new tests fail without the fix. `checkChange` is stricter about moves that go untold. It accepts an `Unlisted` move whenever the base is over a block above the last head that it heard of, or it has heard of none since the start, even if the node has the headers.
So it would not catch a needless end after a skip; the two new tests do. It also lifts that check from the tests with `UnfinalHeaders`, but none of them makes use of that.

Only read: an embedder's `Node.Heads` uses the same feed, and no other listener looks at `Unlisted`. A subscription does not outlast a restart.
