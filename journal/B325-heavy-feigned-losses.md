# B325. Heavy feigned losses and a false leader keep a lean node behind again and again

**Open.** If the liars of B292 feign losses of 35% or more, the node is up to 110 s behind for most of eight minutes, and about a minute behind every quarter of an hour after that. It takes as many liars as B292, and at least three far ones.

## How it showed

Found by a reviewer of the fix of B292.

In a review of [B292](B292-false-leader-and-feigned-losses.md), with its case and losses of 35% or 50% in place of 20%. The worst lag in each of the first eight minutes was 66, 109, 53, 41, 67, 10, 46 and 50 s.
In the next 67 minutes there were four more spells, of 59 to 73 s. An honest far peer had every block throughout. All of this is simulated.

## Cause

At such losses the node backs off (`fetch/backoff.go`). `linkIsFull` takes that for a full link even while the node doubts its leader, so B292's bound does not hold. Only the backoff's own growing pause limits it.

## Fix

None yet. Tried: no backing off while the node doubts its leader. The test then passes. But a real site that has been behind for 100 s would have no backoff for an hour, and the scenarios of [B39](B39-sites.md) were not run with it. They must be first.

## Tests

`fetch.TestBugHeavyFeignedLossesKeepAFollowerBehindOnlyOnce` shows it.

## Cost

None, since nothing has changed.
