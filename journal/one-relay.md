# One relay for late nodes too

**Decision.** A late node stays in the relay. Lean, its feeders and invitations, the site leader, probation, backoff and the rules for large blocks and for streams are deleted.
Prices, tolls and budgets in the relay take their place. Most networks gain much, and [three thin ones lose](#what-is-left). Relay and sync went from 12,100 lines to 10,500.

Every figure is simulated, and from one run of seed 1 unless it says otherwise. Hard scenarios move by half between neighbouring builds, and nearly all of these were looked at while tuning.

## The problem

A node that was late pulled, moved, dialled and fetched, all into the queue that had made it late. In `thin/uplinks-40` it asked for 80 chunks and made 15 moves a second, and control took 40% of its uplink.
The modes contained that, by taking the node out of the relay. But they misfired, and a node on an idle link could then stay 20 s behind.

## Options

Cells are p99 in seconds, and "never" has missing pairs. Scenarios of `thin/` are cut to their first 40 s, and `01` to 21 s in the last column.

| | With the modes (`f3a035a8`) | The modes switched off | This |
|---|---:|---:|---:|
| `stalls/01-site-inbound` | 42 | never | 0.8 |
| `stalls/04-no-udp` | never | 1.1 | 1.0 to 1.2 (four seeds) |
| `stalls/06-false-site` | 11.6 | never | 1.9 |
| `stalls/07-thin-publisher` | 6.2 | 4.5 | 4.9 |
| `stalls/10-site-outbound` | never | never | 3.2 |
| `stalls/11-pull-storm-over-tcp` | 1.4 | 8.6 | 0.7 |
| `thin/quick` | 1.4 | never | 0.6 |
| `thin/uplinks-40`; its p50 | 4.2; 2.9 | never | 4.5; 1.3 |
| `thin/bursts`, whole | 15.1 | | 5.4 |
| The reference network, 200 nodes | 0.333 | | 0.337 |
| `sybil-30`, 150 nodes | 0.346 | | 0.348 |

`fast-day` with 300 nodes, on a build from shortly before, has a p99 of 147 ms when ordinary, 502 in the first 3 s of the peak and 228 in the rest, with 1.22 copies. Those meet their limits.
It missed both after the failover, [until stripes could enter a tree anywhere](new-publisher.md): 1,922 ms (limit 700), and then 1,380 (300). With 82 nodes, the failover's p99 fell from 2.3 s to 0.6.
Three unseen worlds, 920000 to 920002, had a p99 of 357, 306 and 206 ms, against 330, 352 and 206 with the modes. After a betrayal, 120 nodes recovered in 7.3 s, against 6.5.

We did not try to put the defences into the prototype that has 16 lanes. Its price, toll and restraint in pulling carried over, and the subscriptions already were standing orders.

## The rules

[The relay's page](../docs/relay.md) describes them. Here each is switched off alone, in a build from before the last corrections. Cells are p50 and p99 in seconds.
`uplinks-40` moves by a factor of two between seeds, so only larger differences count there.

| Without | `07-thin-publisher` | `uplinks-40` |
|---|---:|---:|
| (nothing) | 0.2, 3.6 | 4.0, 9.7 |
| Budgets for pulls and moves | 1.6, 6.9, and missing pairs | 7.7, 24 |
| Waiting to pull while chunks still flow | 0.7, 7.5, and missing pairs | 4.1, 7.9 |
| The price by replay | 0.2, 4.7 | 1.8, 6.8 |
| Offers that count the node's backlog | 0.2, 4.2 | |

So restraint in pulling gains the most. **The price by replay shows no clear gain** on these two, nor on `11`, where no single rule moves p99 by more than 0.13 s.
Depths took `01` from 9.4 s to 1.0. `thin/few-listeners` fails unless small segments travel whole, and `thin/no-udp` unless a node notices a jammed uplink.

## Wrong guesses

- **"A toll is enough for a site."** With one, `01` imported 0 to 10 stripes of the 32 that it needs, and its link stood idle. In a backlog every stripe is equally late, so a dead one looks like a slow one, and each node left the importing to the others.
  Stating depths took it from 9.4 s to 1.0, with 33 to 36 imports. Shedding imports at random did nothing.
- **"Near and far can be told by round trip."** On a thin uplink with a long queue, a neighbour's is 50 to 600 ms. Peers that are on time are the better witnesses.
- **"Any late node can take its neighbours' word for a full link."** False sites then kept each other late, and `07` collapsed. Only a node without UDP does.
- **"The fetcher can leave the relay whenever it is old and its link is busy."** In `uplinks-40` that doubled the worst lag after a cold start. But it must come back when the whole network is behind, or fetching alone never ends the backlog.
- **Smaller budgets for nodes without UDP** starved `04`, and did not save `thin/no-udp`. Acknowledgements fill that uplink, so the node now times polls, and fetches while it is jammed.
- Treating every stripe that a parent only rebuilds as rebuilt here too made no clear difference over three seeds.

## What is left

[A budget for upkeep](upkeep.md) has since helped `crowded-site`, `narrowing` and `12-tiny-blocks`.

| Worse than with the modes | Then | Now | Cause |
|---|---|---|---|
| `thin/crowded-site` ([B39](bugs/B39-sites.md)) | at the tip in 90 s | never | The offers, handshakes and reports of 100 nodes take 7 of the link's 8.8 Mbit/s. Nodes behind a full link should keep few far peers |
| World 9171 ([B38](bugs/B38-thin-uplinks.md)) | the slowest 6 s behind | all 10 s behind on average | Not traced. Chunks of 43 KB blocks take 1.9 copies of the 2.7 that uplinks carry, where lean took 1.5. Fewer chunks for such segments need a new format |
| `thin/narrowing` ([B41](bugs/B41-no-udp.md)) | 0.5 s | 3 nodes of 60 are 20 s behind | They seem to notice too late that their uplinks are jammed |

- `stalls/05-squeezed-uplink` and `12-tiny-blocks` still fail. The publisher deals chunks even of a tiny segment. `04`, `06`, `07` and `10` are [over their limits](late-nodes.md#results) on p99.
- When a node leaves the relay is now [a policy of its own](following.md).
- [Four attacks](lying-to-the-relay.md) on the new rules hold honest nodes back.
