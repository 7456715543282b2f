# B5203. Six seconds of congestion at a site leave the nodes that it supplies behind for ten minutes

**Open.** After a few seconds of a full uplink at a site, a far node that only this site supplies can be 3 to 5 s behind for ten minutes.

Kind: behind. Promise: 5: P42.

## How it showed

Report `net/02`, found by a model, as a tester, on real processes. A data centre's uplink was full for 6 s. A hidden node that was pinned to it then had a mean lag of 2.6 to 5 s for ten minutes, on idle links.

## Cause

The verdict that a shared link is full stops the exports that would show whether it still is (`datagram/shared.go`). It stands for ten minutes, and six times as long at each recurrence, however much later.

## Tried

The commit "Try the verdict on a shared link again after 15 s" has a `backoff.Verdict` that stands for 15 s, and grows only if it recurs within a minute. The script's mean lag afterwards was then 0.48 s, and every other simulated test passed.
But the site of `thin/crowded-site` was never live in three draws of three, where it was live in one of two without the change. That is few draws, since each takes over ten minutes of a busy core. A link that is really full is filled again while the site is still catching up.

## Left to try

Keep the verdict short only if it ends a long spell in which far peers saw no queue. Always grant stripes to a pin. `thinMemory` in `follow` and in `relay` have the same shape.

## Test

`datagram.TestASharedLinkThatWasBrieflyFullIsSoonUsedAgain` is expected to fail.
