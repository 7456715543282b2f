# B1578. A node of `d759740e` on a thin link fell behind once its peers were upgraded

## How it showed

It is the second half of `K57` of [the known ways to fail](../fates.md), found by reading. A developer (a model) showed it on real processes with `narrow.py`, on a chain of 0.5 Mbit/s. It broke P42, and the promise that a network upgrades node by node.

These are the worst lags in the last third of one run each, on three busy cores.

| The old nodes | Among old peers | Among upgraded peers | With the fix |
|---|---|---|---|
| Two of five, with only TCP, 1 and 4 Mbit/s down and 0.4 up | 0.2 s | 20.7 s, and often not live | 0.2 s |
| Six of nine, behind one link of 1.6 Mbit/s | the run did not finish | 17.0 s, and live for half the time | 0.9 s |

## Cause

Such a node leaves the relay, and waits for its peers to invite its requests. [Later versions](../one-relay.md) ignored its `Watch`. It then fell behind, went back to the relay, and left it again.

## Fix

The server answers `Watch` again: it sends `Have` after each new block and each request, at most once in 100 ms. It reserves nothing for an invitation, so watching jumps no queue. No later version watches.

## Tests

`serve.TestAWatcherIsInvitedAfterEachNewBlockAndEachRequestAtABoundedRate` holds the server's part. It was seen to fail with the server's change taken out: it got no invitation at any of its four steps. The runs above are not in CI.

## Cost

Two kinds of message stay for as long as that release may be in a network. A watcher costs a timer, and up to ten small messages a second.

The fix and its test were taken out again once `28fb20fa` was the oldest release that a network must work beside. That one never watches.
