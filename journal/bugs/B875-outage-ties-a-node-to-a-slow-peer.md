# B875. After a short outage a node kept to one slow peer for minutes

## How it showed

Found by a tester of the fix of [B380](B380-upkeep-on-a-slow-downlink.md#review), on real processes at `5635544c`, with no liar. It broke promise 42.

Of eighteen nodes that were cut off for about 20 s while they caught up, four needed 235 to 304 s for the tip, and the others 27 to 74 s.
The site's case (`d759740e:results/promises.md`) failed in three runs of three. In one, five nodes did not reach the tip in 180 s.

## Cause

That fix had a node take everything from one peer for a spell, if its head had stood still for 20 s while little arrived. That was meant for a very thin link, but an outage or a crowded link looks the same.
The peer that was kept was the one in mid-answer, which is often a slow one. No other was asked, so nothing showed that the link was back, and each block from the slow peer prolonged the spell.

## Fix

The rule is undone. It helped only links of 64 kbit/s or less, and it harmed any node after an outage, and gave liars a new hold ([B876](B876-liar-prolongs-one-supplier.md)).
A narrower rule was not tried: within a spell a node cannot learn that others would be faster without asking them, which is what the spell is meant to stop.

## Tests

`fetch.TestAnOutageDoesNotTieANodeToASlowPeer` cuts a simulated node off for 24 s. With the rule, 8 of its 20 cases failed. Now each is at the tip after 4 s.

On real processes at `d9a69496`, the site's case kept every promise with seeds 1 and 2, in one run each on four cores. The last node was at the tip after 37 and 28 s.

## Cost

On a link of 64 kbit/s or less, a node with several peers can again stay behind a large block for good, as B380 says. No message has changed.

## Review

A tester who did not write the undoing ran the case that first showed the bug, on real processes at `912e4b27`, three times with an outage of 18 s. All 18 nodes were at the tip after 21 to 80 s, as those without a spell had been.
The new test fails at `760e53eb`, which has the rule. The outages that were simulated are under [B767](B767-answers-starved-by-chunks.md#review).

Three tests of B380 are marked as expected to fail again, with their limits unchanged, so that bug is open again. No test was removed.
