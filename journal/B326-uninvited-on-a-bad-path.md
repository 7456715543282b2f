# B326. A feigned shared link keeps invitations from a peer on a bad path without a bound

**Open.** A node whose dialled far peers all feign a queue may never invite a lean peer on a path that is slow or keeps a queue. With no other feeder, that peer is about 15 s behind until it stops being lean. A second honest peer avoids it.

## How it showed

Found by a reviewer of the fix of B290.

In a review of [B290](B290-feigned-shared-link.md). A node that believed in a full shared link gave a watcher that saw a queue no invitation in three minutes.
In a second test, a lean node that no peer invited was up to 15 s behind in its first minute and 10.5 s in its second. It stopped being lean, and was on time after that.

The first test sets the node's belief directly. That liars can keep it up is known only by reading: any answer to a far peer begins the wait anew. No whole network was run.

## Cause

B290's bound of a minute is in `serve/shared.go`, and holds for requests. `fetch/invite.go` has the same wait without it.

## Fix

None was tried. Give each watcher the same allowance, and then run the scenarios of [B39](B39-sites.md), whose sites rely on that wait.

## Tests

`fetch.TestBugAWatcherOnABadPathWaitsForASharedLinkOnlyAtFirst` shows it.

## Cost

None, since nothing has changed.
