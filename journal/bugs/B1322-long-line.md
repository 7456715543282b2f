# B1322. A node over 32 hops from the signer never answered after a restart

## How it showed

Report `net/07`. Found by a tester (a model) of the network, on real processes. The last of 33 hidden nodes that were pinned in a line was restarted. It followed the chain, and still refused queries after 75 s. In a line of 32 it was live within a second. P88 names no limit on the path.

## Cause

A nonce's digest may be passed on 32 times, so that its echo in a cycle dies out. That also ended it on a path with no cycle.

## Fix

A digest never runs out of hops on its way to the peer from which the newest header came first. That peer had the header sooner, so such links lead to the publisher.
A restart can close a cycle of them, so the rule holds only while that header is recent: for two block intervals and 0.5 s, or 5 s if that is longer.

A higher limit would only have moved the bug, and made every echo longer. Spending no hop at all on those links would have lengthened echoes too. Neither was tried.

## Tests

`freshness.TestANodeIsProvedHoweverFarItIsFromTheSigner` has lines of 32, 33 and 96 hops, and the last two were seen to fail without the fix. `TestAnEchoDiesOutAmongNodesThatEachHeardTheTipFromTheNext` has the cycle. The tester's script passes.

## Cost

A digest with one hop left can now reach the signer. Any peer could already give its digest 32. The nodes after the 31st of a path must have been upgraded.

By reading, a relay still tries its other peers only for a digest in its first 16 hops. So further along, two liars that announce sooner than the honest peer could hold a nonce up. That has not been tried.
