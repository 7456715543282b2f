# B19. A few silent callers locked everyone out of blocks and `changes`

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Ten padded batches of waiting queries behind a proxy, 200 from as many addresses, or 1,000 connections of idle subscriptions held all the memory that callers may have. Everybody else got `-32005`.
A batch could wait for 50 minutes, even after its caller had gone.

## Cause

Only unread replies and unfinished uploads gave way. Each call of a batch had its own `waitMs`, and time spent waiting never led to a look for a hang-up.

## Fix

- Memory that subscriptions and waiting tasks hold is *parked*. Together they may keep a quarter of the budget. Beyond that, whoever needs room closes the connection that has parked most, of the address that holds most.
  The rule has no timer, so renewing the requests gains nothing.
- The same holds for stalled uploads and unread replies. Spread over many addresses, they never gave way to one that held more than each, such as a proxy.
- The time that a batch has waited counts towards each later call's `waitMs`.
- A waiting request looks for a hang-up each second, and whenever it wakes.
- An evicted connection is told why, whether it went for memory or for a new connection: an error for each subscription and a close with status 1013, or HTTP 429. That cannot reach one that has stopped reading.

## Tests

The four in `internal/ops/rpc/lockout_bug_test.go`, which are the first cases, pass. New are `TestABatchWaitsNoLongerThanOneOfItsCallsMay`, and those after `parkAllOfAShare` in `internal/ops/jsonrpc/callers_test.go`.

`TestACallerThatHoldsHalfOfTheMemoryIsToldSoAndYieldsToOthers` was altered. It required that a subscription which holds an address's whole share keeps that address's other connections out, which is this bug.
It now requires the same refusal on the subscriber's own connection, and on other connections while the share is held by work in progress. Its other checks are as they were.

## Cost

When memory runs out, honest subscribers whose filters take over 24 MiB together can be closed, largest first, and must resume. A batch whose calls wait for successive heights needs a `waitMs` that covers them all. Speed was not measured.

## Review

Someone who did not write the fix tried to break it, and found two faults, both now fixed.

- **A query closed the honest subscribers of its own address before any hoarder.** Addresses were ranked by all that they held, which for the needy one includes the answer that it is asking for.
  They are now ranked by the kind of memory that must give way (`TestAQueryDisplacesHoardersAndNotAModestSubscriberAtItsOwnAddress`).
- **A hang-up went unnoticed behind a byte that had not been read**, such as a WebSocket's close, so the wait ran its course. On Linux it no longer does (`TestAWaitEndsWhenItsCallerHangsUpAfterSendingMore`). On other systems it still does, for up to 30 s.

Eviction from another goroutine held. With 30 callers and 1,007 evictions under the race detector, and 3,839 without, no message was garbled, no subscriber had a gap, and all memory came back.

The altered test was wrong: it required the very lockout that the first cases forbid. The new one keeps each of its other refusals and adds one, so it is as strict.

A third person read both repairs, and found no fault.
