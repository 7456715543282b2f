# Lying to the relay

**Result.** No lie gave a wrong answer, a crash or an honest ban. Four attacks held honest nodes back:
[B996](bugs/B996-roots-that-pass-nothing-on.md), [B997](bugs/B997-liars-within-a-site.md), [B998](bugs/B998-feigned-crowding.md) and [B999](bugs/B999-feigned-choke.md). The first was the worst, needed no new lie, and was not in the release. It has since been fixed, and [so has B999](last-modes.md).

The attacks were written by reading the rules of [the one relay](one-relay.md), [the upkeep](upkeep.md), [a new publisher](new-publisher.md) and [following](following.md). Nothing in the node was changed.
Each was compared with the same nodes and seeds without the lie. Networks had 6 to 39 nodes, so nearly every node was a peer of every other. Nothing here shows what happens among thousands.

## In the simulator

Cells are the victims' p99 in seconds, over seeds 1 to 3 unless it says otherwise.

| Lie | Where | Without | With | |
|---|---|---|---|---|
| Imports every stripe (`feign-imports`), and relays | `false-imports` | 1.0 to 1.1 | 1.1 | |
| The same, from outside the site | | 0.8 | 0.8; 0.9; 1.7 | |
| Is behind no link (`deny-site`), and relays | | 1.0 to 1.1 | 1.1 to 1.2 | |
| Imports every stripe, and withholds; six seeds | | 4.8 to 12.1 | 6.8 to missing pairs | B997 |
| Feigns a queue, and withholds; medians of eight seeds | `feigned-crowding` | 20 | 34 | B998 |
| Reports no queue | 12 liars, 6 uplinks that narrow to 1.2 Mbit/s | 0.17 to 0.18 | 0.17 to 0.18 | |
| Stamps its datagrams by a clock that is an eighth fast | the same, with downlinks | 1.1 to 1.2 | 1.2 to 1.3 | |
| Withholds as a root | `thin-roots` | 0.9 | 7.8 to missing pairs | B996 |
| Deals like a publisher (`feign-publisher`), beside `withhold-large` | | 2.3 to 2.9 | 2.8 to 3.3 | |
| Pushes from below (`push-up`), beside `hoard` of 16 stripes | | 2.2 to 2.3 | 1.8 to 2.3 | |
| The same, beside `withhold-large` too | | 3.9 to 5.3 | 4.3 to 4.9 | |
| Deals like a publisher, beside `token` | the reference links, 29 nodes | 0.17 to 0.18 | 0.19 to 0.24 | |
| Repeats a chunk in an outage | `feigned-choke` | 0.2 to 0.7 | 0.9 to 2.0 | B999 |
| Claims a thin uplink, so that the node should not leave; seconds to the tip | `narrow-path-sybils-at-the-node`, with 12 that drip | 28; 40; 37 | 25; 27; 24 | |

A row with no place has that of the row above. The two that hide a queue were a temporary patch of `lab/simnet`, and no behaviour of the lab does that.
Hiding worked, in that the victims no longer cut their upkeep, and received 1.7 to 1.8 copies in place of 1.4 to 1.6. It made no block much later.
Unasked chunks raised a victim's copies from 2 to between 3.5 and 6.6, which any flood can do.

## Wrong guesses

- **"Posing as the publisher is the worst lie."** In `thin-roots`, `token` gave a p50 of 0.4 s, and 3.0 to 5.3 s with `feign-publisher`. Switching off the dealer's share, dealt ages, reversal, credit for unasked chunks and the pause before pulls cured nothing.
  The control was wrong. `token` gives each victim another stripe, and so leaks enough of them. With the pose all get the same one, which is plain withholding. That is how B996 was found.
  So the same comparison across a failover, 1.6 to 1.8 s against 2.4 to 3.2 on two seeds, says nothing about reversal either.
- **"Claims of thin uplinks keep a choked node in the relay."** On 48 and 64 kbit/s the node left and caught up as it does without the lie. On 24 kbit/s without UDP, among five peers, it never got a block, lie or not; see [B380](bugs/B380-upkeep-on-a-slow-downlink.md).
- **`hoard, push-up` without `stripes`** changed nothing at all, and pushed next to nothing.

## On real processes

Eight nodes, `--backend local`, 80 s with a block every 500 ms and ten queries a second, seeds 1 and 2. The three ran side by side on three busy cores, so lags are overstated. TCP is not emulated.
**The checker found no broken promise, missing pair or honest ban in any of the six runs.**

| Scenario | p50, ms | p99, ms | From a start to the tip, s, at worst |
|---|---|---|---|
| `small-standby`: two failovers, and kills | 142; 143 | 3,336; 3,337 | 2.8; 2.4 |
| `small-site-kills`: five nodes share 1.9 Mbit/s, and all lose power for 8 s | 228; 84 | 2,238; 1,863 | **20; 36** |
| `small-thin-kills`: uplinks of three times the chain's rate | 421; 413 | 1,366; 848 | 4.5; 4.3 |

- **The first block after each of the four failovers was 4.1 to 4.6 s late** at the worst node, and the next ones waited for it. The simulator's worst lag on that scenario is 0.4 to 0.6 s.
  A single failover gave 3.7 s, and the same at `d759740e`. So among eight real nodes, stripes that enter the old trees gained nothing. [That block had no segments](many-machines.md#what-they-showed).
- **A site is slow to come back from a power cut.** It lacks about 1 MB, which its link could carry in 6 s beside the chain. On seed 2 a node received 140 to 200 KB a second, and after 24 s had yet to apply a block.
  It warned that no peer supplies one, and `lab/steady` fails that run. The simulator shows 27, 23 and 26 s, against 15, 15 and 21 at `d759740e`. It is probably part of [B39](bugs/B39-sites.md).
