# Attacking the relay of segments

The relay was attacked while it was being written, in three ways: by reading it for what each message buys, by tests with scripted neighbours and a
fuzzer (`internal/relay/*_test.go`), and by adversaries that aim at its own rules (`lab/adversary/adapt.go`). All figures are single simulated runs with
30% Sybils, on a shared machine: 150 nodes and seed 1 unless they say otherwise. The results (`d759740e:results/relay-attacks.md`) have the final ones.

## Found by tests

| Hole | Measured | Now |
|---|---|---|
| A parent that offered the greatest load on the thinnest uplink cost more than "never", and the planner moved to a parent that was nil | a remote crash, found by the fuzzer's 74th input | costs are clamped |
| Each announced block was waited for in turn, 2 s each, although nobody had its segments | returning nodes took 56 s to reach the tip (300 nodes) | blocks stall side by side, and old ones are not waited for: 2 s |
| Old headers were checked before their age was | 58 µs for 314 bytes, from every peer at once | 1 µs |
| Memory was counted before coding and decompression | 258 MiB for three attempts, against a bound of 32 | it is counted after |
| Parents were judged only on segments that were completed | parents that sent nothing of ten blocks kept every stripe | also on those that are given up |
| All pulls of a segment shared one allowance | six strangers left a chosen peer nothing | only strangers share one |
| A parent that was still sending was excused, and a repeated old chunk counted as sending | it was never judged | only a chunk that it owes counts |

The old fuzz target ran 30 inputs in 20 s. This one signs its stock of segments once, and runs about 1,500 a second on two busy cores, with up to 60 steps each.

## Trust grew too quickly

A parent's window grew by one with every useful chunk, so one stripe won five in the next block and all of them in the one after. Lateness was forgiven in
proportion, so each of 45 liars was tried again within seconds, with many stripes.

| Tip lag p99 (ms) | `token` | `backdate-little` | `backdate` | no Sybils |
|---|---:|---:|---:|---:|
| As it was | 1,045 | 1,860 | 2,055 | 336 |
| No claim believed to beat the node's best route | | | 2,400 | |
| A parent over 100 ms off its offers forecast by its deliveries | 853 | 1,309 | 1,142 | |
| and also distrusted by that much | 1,050 | 973 | 523 | 340 |
| Window of `came + 1 + came/4` after a full delivery, alone | 344 | 438 | 1,932 | |
| All but the first | 334 | 391 | 365 | 335 |

The first guess, a floor under claims, did nothing: a liar at the floor still beats every honest route but one. The window is what matters. Distrust is needed
only for gross lies. From 100 ms it fell on honest peers behind a thin sequencer (world 23: 383 ms against 285 from 400 ms), so it begins at a second.

## Nobody was judged in a backlog

A trace of `betrayal-in-reorg` showed the Sybils going from 25 to 31 of a node's 36 slots *after* they had turned, and keeping them for 12 s. No segment was
complete, and a route that is grafted later owes nothing of the segments before it. So a parent that owes a lacking stripe, and sends nothing useful while
others do, now loses its window and some score. The Sybils then lose their slots in 2 to 4 s. With this and the publisher's rules below, the first block of
`sybil-sleeper` fell from 5.7 s to 1.4 s. At 300 nodes it is still 5 s, so the small network flattered it.

The reorg itself did not get quicker: 22 s before and after, and 7.6 s if the Sybils stay honest. Honest uplinks, most of which are 50 or 100 Mbit/s, then
have some 140 leeched stripes of 21 blocks queued, and an honest child's stripes beyond its earned ones wait among those. Two fifths of what arrives is surplus.

| Tried on top | Recovery (s) |
|---|---:|
| Judging silence, alone | 31 |
| and longer patience with a parent that has been useful in this backlog | 29 |
| or a first tier for any peer that has lately sent a useful chunk | 23 |
| Both, which were kept | 22 |
| No voluntary moves during a backlog | 22 |
| A separate mark for silence, in place of the score | 20 |
| Not leaving the tip while the relay is delivering (300 nodes: 23 without) | 25 |

## The publisher's roots

Two things fed on themselves. Honest peers that fell behind stopped following, so their roots went to Sybils, who always claim to follow: from 36 of 116 to
106 of 128. A peer now has at most twice a fair share. And a sequencer on 100 Mbit/s had 40 roots, of which 18 were hostile, which leaves 22 stripes where 32
are needed. It now deals more while its chosen peers starve, which took the worst blocks of `roots` from 25 s to under 2.

What counts as starving took three tries. Any pull from a quarter of them set it off in calm networks, where a thin sequencer is pulled from all the time, and
cost 40% in worlds 9, 24 and 30. A pull 600 ms late, with an idle uplink, still cost in world 30. A pull a second late from a third of them does not.

All the rules together cost this in calm worlds, as p99 in ms: world 9, 141 to 147; 23, 201 to 259; 30, 552 to 533; 54, 770 to 804. World 23's is not explained.

Those extra roots are gone again; the next section says why.

## Leeches had the uplinks

`sybil-30` gave 717 ms on 4,000 nodes where the first relay gave 388, and `sybil-nat` collapsed. We blamed the publisher's roots, and dealt more of them, which gave 1,675.
Then we printed, for every block, who held each node's grants and slots. Honest nodes granted 33 stripes to honest children, and 130 to Sybils. There were five causes.

| Seen | The wrong assumption | Now |
|---|---|---|
| Sybils had 140 of the publisher's 200 stripes, and only 45 different ones reached honest nodes | That a publisher can choose well. Three quarters of its outbound peers were hostile, and they had the roots and the first tier. Each added root took a stripe from the subscribers, who alone know what they lack | One root for each stripe, and no first tier. The rest is for subscribers. The stand-ins and the third copy are gone |
| An honest newcomer found no room, behind leeches that had each been given the same share | That a leech and a child look alike. A child asks only for what it was offered | A child that is refused over 17 stripes at once gets nothing |
| In `sybil-nat` the median node had 22 stripes from honest parents, whose uplinks were idle most of the time | That a child which is refused can go elsewhere. One with four honest peers cannot | The bound on the queue spares each child's first 16 stripes |
| A node that lost three stripes put nine slots on trial, all with Sybils, while proven parents had room | That trials are the only use for a slot once fewer than 32 are proven | Proven parents come first. Further trials go to any offer that is no worse than the worst route, by chance |
| Honest parents that had delivered everything had scores of -0.8, and were dropped | That a lacking stripe is owed by its parent since the *oldest* overdue segment. Each new header made all stripes lacking | A stripe is judged on the oldest overdue segment that lacks it |

When sleepers turned, a neighbour that had the block would give a stranger 16 chunks of the 128 that it needed, so a node needed eight such neighbours. Credit is now saved up to a whole block.

| 400 or 500 nodes, seed 8, 6 or 10 blocks, p99 in ms | `sybil-30` | Leeches that ask for 4 stripes | `sybil-nat`, no hole punching |
|---|---:|---:|---:|
| As it was | 496 | | collapsed |
| No bound on the queue, alone | 755 | | 2,299 |
| Children served shortest request first, with the publisher's, the planner's and the credit's changes | 419 | 1,035 | 639 |
| Refusals count in place of that, and the bound on the queue holds for all | | 415 | collapsed |
| The same, but the bound spares the first stripes | 465 | 504 | 752 |

Serving the shortest request first beat the greedy leech and lost badly to a modest one, since an honest child that wanted five stripes then waited behind every leech. So we added that leech to the lab (`modest-leech`).
Counting refusals gains nothing against it, and costs nothing: a leech that asks only for what it is offered cannot be told from an honest child, and gets the same share.

That leech was still too kind. One that works up to 35 stripes by asking only for what is offered gave 1,034 ms, since it fills every tier that the bound spares. With the bound on all tiers it gave 549, but
`sybil-nat` collapses so. Starting peers that have failed a node *behind* the spared tiers gave 672, and was kept: we prefer a slower worst case to a collapse.
Greedy leeches cost 20 ms at the median even in the last tier, probably through the queue that a full uplink keeps. So they now get nothing. That rule stops only a leech that does not adapt.

We did not give the publisher evidence of which roots pass their stripes on. Sybils can pass stripes among themselves and report that, exactly as honest peers do.

## When parents fail together

| Seen | The wrong assumption | Now |
|---|---|---|
| In `betrayal-in-reorg` some nodes received 5 of their 50 Mbit/s for ten seconds, pulled nothing, and kept Sybils as parents | That a downlink is full if credit holds back *a* parent. One honest parent with a backlog was always held, and a liar could have been | Parents with half of the shares must be held. 22 s became 7.8 (300 nodes, 24 s of warm-up) |
| Parents pushed segments that the child had completed seconds before | That `Done` need only empty a queue. In a backlog a parent gets the chunk later | A parent remembers it. 8.6 s against 7.8, and 1.90 copies against 1.72 |
| Long after a start under Sybils, a node used 8 of its 31 honest peers | That lateness is a parent's own. While the whole network is slow, offers lag by seconds, and that was remembered for a minute | A former parent is forgiven as much as segments now come sooner. 15 are used, and `sybil-30` went from about 410 to 363 ms (600 nodes) |
| Sybils that send one chunk of each segment won a second stripe again and again | That one full delivery earns more trust, whatever came before | No more stripes for 30 s after skimping. `token` went from 933 to 524 ms, 30 s after a cold start |
| With full credit for pulls, a reorg took 9 s in place of 7, and thin downlinks were full of duplicates | That pulls help in a backlog. New parents fill the same gaps | Only the oldest segment is pulled in a long backlog: 8.1 s. With that rule from 8 segments on, `heavy` went from 223 to 262 ms, so it begins at 24 |

After a crash of the busiest relays a whole region lacks the same 25 stripes. Neighbours cannot answer each other's pulls, and then all answer at once, just as the parents push what they owe.

| `tip-crash`, 500 nodes, p99 in ms | Seeds 1 to 4 |
|---|---|
| As it was | 545, 481, 691, 609 |
| **The first round asks for 8 chunks at most** | 549, 552, 582, 583 |
| Rounds that end together count as one | 477, 656, 742, 646 |

That is weak evidence, since runs differ so much. On another seed, probes for different stripes gave 596 against 560, and probes to random peers 700.

Three more things lost. A cap of 100 ms on a proven parent's lateness gained as much as forgiving it, but took `backdate` to 563 ms against 341. Not measuring the segments of a backlog gained nothing once lateness was forgiven.
Pulling nothing in a backlog while chunks still came left p99 at 1.5 to 1.9 s afterwards.

## What the sequencer uploads

In `starve` each of the sequencer's hostile peers fetches every block by hash, which is 49 copies, at the lowest priority. We left that. An honest node whose only honest peer is the sequencer's node
asks for exactly the same, and promise 5 says that it keeps up. So every peer must be able to have one copy. A rule that refused only the newest blocks would pass the scenario, and an attacker would ask a minute later.
An operator who pays for upload can choose otherwise, with `--upload-limit` or `--hidden`. A limit of 4 Mbit/s gave 13.5 copies, and the same lag.
