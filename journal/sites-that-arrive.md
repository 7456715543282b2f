# Why nodes behind a shared link stayed behind

**Decision.** Behind a link that overflows, the node with the widest uplink pulls missing chunks at once, and each node fetches from one peer beyond the link at a time. Losses that spare the near peers show such a link, whatever the far peers' uplinks.

All figures are simulated, and from few draws.

## The problem

`thin/crowded-site` was in time in one draw of eight at `daf9f20f`. In `net/world-7712002`, 66 of 326 nodes ended not live. The guess was one common cause, with the overloaded publisher's rules as the suspect. Both were wrong: there were two causes, and that publisher was never overloaded in the traces.

A scratch build counted, every 5 s, the bytes that were offered to the site's link and that passed it, by kind of message. It also counted the chunks and blocks that entered, as new to the site or not, and why each request was allowed.
Most trials used the *half site*: `crowded-site` with half of the nodes, the link and the rate of blocks. A draw of it takes 40 s of a core, where the whole takes five minutes.

## Where the link went

This is the half site, from 31 to 36 s of a late draw. Its link has 4,390 kbit/s, and the chain 750.

| kbit/s | Offered | Passed |
|---|---:|---:|
| Chunks in datagrams | 5,220 | 1,110 |
| Blocks in datagrams | 2,090 | 1,090 |
| Both, in streams | 3,510 | 920 |
| Handshakes and other upkeep | 2,070 | 1,270 |

The site missed some 25 blocks in its first 16 s, before it saw the link. That was the known trouble, but not what kept it behind. In late draws it lacked the *newest* 21 blocks, for as long as the run lasted, which is how long the relay waits before a block is fetched.
About 330 new chunks entered in each 5 s, where 384 were needed, and two segments of twelve became whole. Then each block was fetched whole, 2.3 times. That is [B5830](bugs/B5830-a-site-fetches-what-it-nearly-has.md).

In world 7712002 the site never saw its link at all. That is [B5831](bugs/B5831-large-blocks-hide-a-shared-link.md).

## What each rule gains

The time at which the last node first went live, in seconds. The rows add up.

| | Half site | `crowded-site` | 7712002 in small |
|---|---|---|---|
| `daf9f20f` | 56, 65, never | never, in the one traced | never |
| Losses show the link | 59 | | 69 |
| The widest uplink pulls at once | 43 | 58, and not by 100 | 81 |
| One far peer at a time, the neighbours' word, and [B5203](bugs/B5203-brief-congestion-costs-ten-minutes.md)'s short verdict | | 57, 59, 78 | 76, 77, never |

The second and third rows used a looser form of the rule on losses. One far peer at a time was measured by itself only beside the first rule below, where the half site came within three blocks of the tip after 57 and 62 s, against 62 and 67.

## The result

This is `804e6231`, in which the rule of one far peer holds only at a late node whose open request loses packets. Before that was narrowed, it and B5208's rule acted at the cold start of the streamed `group-failover`, which shares no link.
Its worst pair on seed 6 then took 4.6 and 5.3 s in two builds, against 2.4 s without them. Whether that was harm or only another draw was not found out.

| | Before | After |
|---|---|---|
| `crowded-site`, in time | one draw of eight | takes 0 to 3, which were all that ran. Every node was live for the whole last minute, and at most 1.7 s behind |
| `net/world-7712002`, one draw | 66 nodes not live at the end, at `695a081f` | every node had gone live by 81 s. In the last minute 90 still refused at times or were late, by up to 47 s |
| Fresh worlds 8800001 to 8800010 | no node failed | no node failed, and the mean lags were the same |
| `tip-48`, seed 41001: p99; copies | 325 ms; 1.205 | the same |
| `fast-day`, seed 41001: p99; copies | 497 ms; 1.214 | 453 ms, which is only another draw; 1.214 |

None of those fresh worlds strains a link, so they show only that the rules do no harm there.

## What failed

These were switches in a scratch build.

| Try | What happened |
|---|---|
| History backs off below 128 kbit/s under heavy loss | The half site went live after 57 and 60 s, so no clear gain. A flow then needed over a minute to recover from a loss |
| A sender rests before it repeats a chunk again | No gain in five draws, which were cut short. The link stayed as full, with other flows |
| The widest uplink imports stripes freely | No gain. A new parent first sends old segments, which are fetched anyway |
| No such old segments across the link; the median far peer in place of the quartile; no path on TCP counts as clear | Together, one draw of three still stayed 9 s behind. The last also lets liars keep a node from an honest peer without UDP |
| No loss is ever put down to a peer's uplink | Up to 30 of the 100 nodes of `06-false-site` believed in a site, against 22. With the next rule, `world-5518215-small` had a mean lag of 6.5 s, against 1.1 |
| Any late node that has lately met losses takes its neighbours' word | The best for real sites: 45, 52 and 65 s. But up to 79 nodes of `06-false-site` kept each other believing, and were up to 18 s late |

## What is left

- **The first 16 s.** Handshakes and first subscriptions offer the link three times what it carries, and the site misses 50 to 70 blocks before it acts.
- **A minute of lateness locks a site in.** Each node then gives turns to far peers, whatever the toll, and 49 such requests were open at once.
- **Nodes that have left the relay.** In the draw of the small world that never arrived, 23 of 27 had. Two or three of them saw under 20% of loss, paid no toll, and had 20 requests open each.
- **[B4281](bugs/B4281-site-of-ten-falls-behind.md)** is no better.
