# B996. A thin publisher keeps roots that pass nothing on

**Fixed.** A few hostile peers with wide uplinks could keep every honest node 6 to 13 s behind for as long as they liked, if the publisher had about ten times the chain's rate and the honest uplinks were thin too.
The release did not have this. They now cost about 3 s at worst, as they did there.

## How it showed

Found in [lying to the relay](../lying-to-the-relay.md), with `scenarios/attacks/thin-roots.yaml`. The chain takes 256 kbit/s, the publisher has 3 Mbit/s up, and 16 honest nodes have 2.
Six liars are honest towards the publisher, and send the others offers and headers but no data. Cells are the range of seeds 1 to 3, simulated.

| | p50, s | p99, s |
|---|---|---|
| The six relay honestly | 0.3 | 0.9 |
| They withhold | 2.5 to 5.2 | 7.8; 10.6; missing pairs |
| The same for 200 s in place of 80 | 5.9 to 6.2 | 12.0 to 13.2 |
| The same at `d759740e`, for either time | 0.5 to 0.7 | 2.4 to 3.0 |
| At `04fc5a52`, for 80 s | 3.1 to 5.9 | 13.7; missing pairs twice |
| They withhold, and the publisher has 10 Mbit/s | 0.3 | 1.3 to 1.4 |

## Cause

`rootCost` prefers wide uplinks, and on seed 2 the liars held about 21 of the 38 roots throughout. So fewer than 32 stripes reach honest nodes, and they pull and fetch from the publisher, over the uplink that also feeds the liars.

A trace of `audit` on seeds 1 and 2 showed that it does blame the liars, within 15 s, and that their stripes move. But in the turmoil some stripes of honest roots are rebuilt too, and one such stripe for one tick costs a root the same 2 s for a minute.
Soon every root paid that, and the liars won their stripes back by their uplinks. Which change since the release is to blame was not established.

Two guesses were wrong: that `audit` is blind once most stripes are swallowed, and that pulled stripes are offered too early to count as rebuilt. All 16 honest nodes reported nearly every swallowed stripe.

## Fix

`convict` keeps a record for each root. In each tick a swallowed stripe adds a strike, and one that is passed on takes one off. At 128 the root is the last choice for ten minutes.
Strikes are added only while fewer than 32 of the early stripes get through, and most peers take over a second for a segment.

| p99, s, simulated | Before | After |
|---|---|---|
| Seeds 1 to 4, on which the limit was chosen | See above | 2.6; 2.9; 2.1; 2.5 |
| Seeds 5 to 8 | 3.9; 2.8; 8.5; 2.8 | 3.0; 1.9; 2.6; 2.8 |
| Their p50 | 3.0; 0.5; 2.1; 1.9 | 0.4; 0.7; 0.4; 0.4 |
| For 200 s, seeds 1 and 5 | See above | 2.4; 2.8 |

A run in which no root reaches the limit is unchanged. Without the condition on lateness, honest roots reached up to 590 strikes. With it the most was 121, in ten runs without liars:
the same network on three seeds, and stalls 01 and 06 to 10. That was in the cold start of `07-thin-publisher`, whose lags are the same as before on four seeds. So the margin is small, and some honest networks will cross it.
One did, with [some trial fixes](../five-stalls-and-a-crowded-site.md) in place: seed 5 of `stalls/12-tiny-blocks`, which still passed. A convicted root is only the last choice, and stays a peer.
Limits of 60 and 200 gave the attack a p99 of up to 3.0 and 3.4 s.

The record [outlasts the connection](B1740-lies-to-a-publisher.md). Liars that pass on half of their stripes were not tried.

## Tests

`TestAThinPublisherDropsRootsThatPassNothingOn` in `lab/steady`.
