# B325. Heavy feigned losses and a false leader keep a lean node behind again and again

## How it showed

Found by a reviewer of the fix of B292.

In a review of [B292](B292-false-leader-and-feigned-losses.md), with its case and losses of 35% or 50% in place of 20%. The worst lag in each of the first eight minutes was 66, 109, 53, 41, 67, 10, 46 and 50 s.
In the next 67 minutes there were four more spells, of 59 to 73 s. An honest far peer had every block throughout. All of this is simulated.

## Cause

At such losses the node backs off (`fetch/backoff.go`). `linkIsFull` took that for a full link even while the node doubted its leader, so B292's bound did not hold. Only the backoff's own growing pause limited it.

## Fix

A node does not back off while it doubts its leader. Heavy losses now gain liars about what light ones do, which is [B292](B292-false-leader-and-feigned-losses.md), and is still open.

## Tests

`fetch.TestBugHeavyFeignedLossesKeepAFollowerBehindOnlyOnce` fails without it. Over 75 minutes, with losses of 35%, 50% and 90%, there was one spell at the start and one after an hour, of up to 114 s. Between them the lag was at most 6 s.
`large-site`, `crowded-site` and `sequencer-site` pass on seed 1. All of this is simulated.

## Cost

A node of a real site that has been late behind a full link for 100 s does not back off for the next hour, and such a site may be slower to recover. That was not measured, and world 20081, which comes close to it, was not run.

## Review

Someone who did not write the fix read it, and found nothing. Its test has only lost its mark. Nothing was run.
