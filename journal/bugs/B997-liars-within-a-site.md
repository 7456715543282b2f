# B997. Liars within a site keep its honest nodes seconds behind

**Partly open.** If half of a site's nodes withhold, and claim to import every stripe, the others are up to 13 s behind. Share a narrow link only with nodes that you trust.

Kind: behind. Promise: 5: P42.

If half of the nodes behind a shared link withhold, the others can be up to 12 s behind. If the liars also claim to import every stripe, it is usually all of them. Share a narrow link only with nodes that you trust.

## How it showed

Found in [lying to the relay](../lying-to-the-relay.md), with `scenarios/attacks/false-imports.yaml`. Ten honest nodes and ten liars share 5 Mbit/s, and the chain takes 390 kbit/s. All of this is simulated.

| The liars | Seeds | p99, s | Honest nodes of the ten that failed `lab/steady` |
|---|---|---|---|
| relay honestly | 1 to 3 | 1.0 to 1.1 | 0; 0; 0 |
| relay, and state false depths | 1 to 3 | 1.1 | 0; 0; 0 |
| withhold | 1 to 6 | 4.8 to 12.1 | 1; 5; 6; 3; 0; 1 |
| withhold, and state false depths | 1 to 6 | 6.8 to 11.5, and missing pairs twice | 10; 3; 10; 10; 0; 10 |

At `d759740e` withholding alone gave a p99 of 3.4, 57 and 30 s, so this is not new.

## Cause

In a trace of one long stall, every honest node of the site held 31 of a segment's 32 chunks for ten seconds. They asked each other and the liars a thousand times, and the nodes outside 17 times. Those declined 16.
A node outside had once seen the queue on the way into the site, took it for a link of its own, and declined all pulls from there for ten minutes.

The liars import for themselves and share nothing, and the honest nodes then see 40 to 340 ms of queue at the link.
By reading, a peer that states depths counts as a mate whether or not it has delivered. Each mate makes a node import more seldom (`graftChance`) and wait longer (`waitFor`), and so does each that claims a wider uplink (`blockToll`).

## Fix

A pull across a shared link is now declined only while that link has a queue, which the asker reports too.

| p99 over seeds 1 to 10, s | Mean | Worst |
|---|---|---|
| Before | 8.9 | 18.9 |
| The fix | 5.3 | 9.8 |
| Without it: peers that have only failed count as no mates, and pay more for a route (dropped) | 5.2 | 13.4 |
| Both (dropped, as no better) | 5.0 | 9.5 |

What is left is the wait before each pull across the link, which is over 2 s on average.

[A later attempt](../five-stalls-and-a-crowded-site.md) traced more of the cause, and has a fix that is not yet safe.

## Tests

`TestLiarsWithinASiteDoNotKeepItBehind` in `lab/steady` is expected to miss the scenario's limit on some of six seeds, and must stay within [a bound](../bounds-on-open-stalls.md). `relay.TestAPullAcrossASharedLinkIsDeclinedOnlyWhileThatHasAQueue` has the fix.
