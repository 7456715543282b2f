# B5203. Six seconds of congestion at a site left the nodes that it supplies behind for ten minutes

**Fixed.**

## How it showed

Report `net/02`, found by a model, as a tester, on real processes. A data centre's uplink was full for 6 s. A hidden node that was pinned to it then had a mean lag of 2.6 to 5 s for ten minutes, on idle links.

## Cause

The verdict that a shared link is full stops the exports that would show whether it still is (`datagram/shared.go`). It stood for ten minutes, and six times as long at each recurrence, however much later.
Meanwhile the far node waited 4 s for each block, though its two peers offered it no stripe.

## Fix

The verdict stands for 15 s, and six times as long only if it recurs within a minute. That had been tried before, and undone since a crowded site then never went live. With [B5830](B5830-a-site-fetches-what-it-nearly-has.md) fixed, it does.
A node whose few peers offer too few stripes also [fetches at once](B5210-only-peer-is-the-publisher.md).
The script of `net/02` then passed on real processes, in its one run.

## Test

`datagram.TestASharedLinkThatWasBrieflyFullIsSoonUsedAgain` failed without the fix.

## Cost

A link that is really full is filled again for some seconds after 15 s, 90 s and 9 minutes, and then once an hour.
