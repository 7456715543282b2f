# B326. A feigned shared link keeps invitations from a peer on a bad path without a bound

## How it showed

Found by a reviewer of the fix of B290.

In a review of [B290](B290-feigned-shared-link.md). A node that believed in a full shared link gave a watcher that saw a queue no invitation in three minutes.
In a second test, a lean node that no peer invited was up to 15 s behind in its first minute and 10.5 s in its second. It stopped being lean, and was on time after that.

The first test sets the node's belief directly. That liars can keep it up is known only by reading: any answer to a far peer begins the wait anew. No whole network was run.

## Cause

B290's bound of a minute was in `serve/shared.go`, and held for requests. `fetch/invite.go` had the same wait without it.

## Fix

Each watcher has the same allowance as each asker: it waits for a minute, and for a tenth of the time after that (`machine.Sparing`).

## Tests

`fetch.TestBugAWatcherOnABadPathWaitsForASharedLinkOnlyAtFirst` fails without it. `large-site`, `crowded-site` and `sequencer-site`, whose sites rely on that wait, pass on seed 1, with worst lags of 1.8, 3.7 and 2.4 s (simulated).

## Cost

A real site whose link stays full for over a minute invites far watchers again, as it answers far askers. No cost showed in those runs.

## Review

Someone who did not write the fix read it, and found nothing. Its test has only lost its mark, and the allowance of askers has moved unchanged. Nothing was run.
