# A budget for upkeep, and who imports at a crowded site

**Decision.** The share of the link that chores may take shrinks smoothly with the queue at the node's uplink or its site's link. It slows things and closes no connection.
Behind a link that overflows, the widest uplink fetches the backlog and the rest wait. A thin publisher deals small segments whole.

Figures are simulated unless marked, and from one run of seed 1 unless they say otherwise. These scenarios were used for tuning, and move by a factor of two between neighbouring builds.

## The problem

We counted what was offered to the full link, by kind of packet, at `04fc5a52`. Repeats count, so the sums exceed the links. Rates are kbit/s.

| Scenario, and its link | In all | The largest |
|---|---:|---|
| `thin/crowded-site` at 40 to 50 s, 8,800 inwards | 22,900 | blocks 7,400; tunnels 6,500; chunks 3,100; handshakes 1,500; probes of the MTU 670 |
| `stalls/12-tiny-blocks` at 6 to 12 s, the publisher's 500 up | 2,200 | answers to handshakes 950; streams 440; chunks 390 |
| `thin/narrowing` at 50 to 60 s, 310 up, the mean of six nodes | 350 | acknowledgements 128; answers to handshakes 81, all from the three that listen; reports 36 |

So [our earlier guess](one-relay.md#what-is-left) about the site was wrong: upkeep is not the largest part. Every flow keeps 128 kbit/s however much it loses, a hundred nodes fetched the same blocks,
and a block spread inside the site sooner than it crossed the link. The link was full, and brought less than one copy.

## The rules

Gains are between successive builds, some of which changed several rules.

| Rule | Where | What it gained |
|---|---|---|
| Crowding is what the luckiest peer that is sent pieces meets, with losses counted as a queue, and at most the least round trip. Upkeep is divided by 1 + crowding / 50 ms | `datagram/crowding.go`, `machine.Link.Room` | With the next, the publisher of `12` answers 30 kbit/s of handshakes after 10 s, in place of 950 |
| A crowded uplink turns handshakes away | `p2p/gate.go` | Without it no block of `12` was applied in 30 s, in an early build |
| A supplied node waits a minute before it dials a listener again; few requests for addresses on a thin link | `peerset` | In `narrowing`, answers to handshakes fell from 35 kbit/s a node to none, and the worst lag from 17 s to 8.4. Slower reports under crowding took that to 5.4 |
| Once a node has eight peers it dials twice a second, and twice as fast every 8 s. Random slots are exempt: with them, two nodes of 600 lacked one for 40 s | `peerset/dialer.go` | A fixed two a second took `crowded-site` from 170 blocks behind at 70 s to 4, in one early run |
| Only the first probe of the MTU is padded | `datagram/route.go` | Probes fell from 3% of the site's load to under 2% |
| A thin publisher sends a small segment whole to two roots and one random peer, and the header to three | `relay/small.go` | `12`, with the uplink narrowed after the start, takes 310 kbit/s and stays at the tip. Chunks took 1,200 |
| Behind a link that overflows, the toll on blocks is multiplied by the node's rank by uplink | `relay/toll.go` | See below |
| A path that has lost much is not clear for a minute, and one that only looked clear puts the untried ones in doubt | `fetch/toll.go` | Without it, blocks took 11 Mbit/s at 40 s, and with it 3 |
| The longer the toll, the less loss and queue a clear path may have | `fetch/toll.go` | Without it, paths that lost a quarter brought 8 requests a second, and the site was 165 blocks behind at 80 s. With it, 3 |

**Idle paths look clear.** Small packets slip through a full queue, and a queue that never drains passes for part of the path. So a node that waited its turn soon saw no queue,
and each of its far peers soon passed for one that need pay no toll. Ranks did nothing until both were closed.

**A hole that was there before.** Where a node had dialled under three of the peers that it sends to, inbound liars could lower its uplink's estimate by themselves ([B291](bugs/B291-feigned-queue.md)).
That halted two seeds of ten in that bug's scenario. Such a node now believes no queue that one busy peer does not meet, and none of eight seeds halted. Liars that feign losses are not covered.

## Results

| | Before | After |
|---|---|---|
| `thin/crowded-site`: at the tip after | never | 80 and 110 s in two builds. Seed 1 passed in three of the last four, with a worst lag of 3.1 s in the last, and failed by 27 s in one |
| `stalls/12-tiny-blocks`: p99, limit 0.53 s | no node ever live | 0.35, 2.6 and 1.4 s on seeds 21 to 23 |
| `thin/narrowing`: worst lag, limit 6 s | 19.5 s | 2.2; and 3.2, 3.9, 2.7 and 8.0 on seeds 21 to 24 |
| `stalls/05-squeezed-uplink`: p99, limit 0.58 s | 4.8 s | 4.3 and 3.9 on seeds 21 and 22 |
| `stalls/10-site-outbound`: p99, limit 0.89 s | 1.9, 1.7, 3.8 s | 1.6, 3.7, 7.8, 2.8, in a build from shortly before |
| The reference network, 200 nodes, 20 blocks: p99; copies | 336 ms; 1.20 | 337; 1.20 |
| `sybil-30`, 150 nodes, 20 blocks: p99 | | 334 ms |

Seeds from 21 up were not looked at while tuning. The relay and the fetcher changed too between the two columns. `no-udp` and `tcp-only-after-a-blip` met their limits on two and three such seeds.

## What failed

These were switches in a scratch build, on a copy of `crowded-site` with half of its nodes, link and rate of blocks, unless another is named.

- **Dropping far peers that lose much**, three in ten a second. The site stayed 60 to 75 blocks behind, since new dials took their places. It would also let liars thin out a node's peers.
- **Longer tolls alone**, or restarting the wait whenever a neighbour supplies a block. Requests went round them, by paths that looked clear.
- **Half a dial a second** reached the tip after 90 s, but left nodes with six peers for the first 15.
- **Ranks on pulls too.** `10-site-outbound`, where the rest of the network passes for a site, went from 1.7 to 3.8 s at p99 on three seeds to 3.0 s, 12.8 and never.
- **Trusting a peer that claims to be behind a full link to be on the same side.** Nodes outside claim that too, once most of their peers are inside.
- **Calling a path lossy from 15%.** One mishap on a new connection reads as that much, and kept a node from its only honest peer.
- **Crowding by the luckiest third of all peers.** Liars that had dialled a sequencer feigned it, and the network halted for a minute. And idle peers, which see no loss, hid it in `12`.
- **Ranks on new imports of stripes.** `crowded-site` stayed 50 to 70 blocks behind for good: a new parent also sends the segments that were missed, and that is how most of a backlog crosses.
- **Slowing the uplink's pace under crowding.** In `12` it held back the blocks, and left the handshakes their room.
- **No ping before the relay's heartbeat is due.** It is in the figures above, and was taken out since a dead peer then stayed for over 11 s. Random slots were exempted from the slow start at the same time.
- **Putting one peer's chunks in one datagram** was not built. It would save 60 bytes of a chunk's 370.

## On real sockets

`lab/bottleneck --upload`, one run each on a busy machine. An uplink of 50 Mbit/s, then 8, then 50, showed under 1 ms of crowding at the end of each 10 s.
One of 2 Mbit/s with 600 ms of queue, beside four Reno flows, showed 184 ms. Turning handshakes away was tested only at the gate and in the simulator.


## What is left

- **The site's first 30 s.** Nodes need 10 to 20 s to notice the link, and by then have asked for more than it carries in as long again. Nothing withdraws those requests, and no flow goes below 128 kbit/s.
  Afterwards the relay still imports about three copies. A receiver that could tell a sender of history to pause would be the next thing to try.
- **The first 5 s of a thin publisher**, in which it takes its uplink for 25 Mbit/s. The blocks that are lost then take 20 s to fetch from it.
- **`05` and [B782](bugs/B782-squeezed-uplink.md).** In 60 kbit/s, the acknowledgements of a node without UDP and with 60 peers do not fit. It would have to close connections.
- **[B200](bugs/B200-thin-bootstraps.md) and [B380](bugs/B380-upkeep-on-a-slow-downlink.md)** fail as before. Crowding is not measured on a node's own downlink.
- **It is one rate, and not one account.** Each chore has its own twentieth. `Relay.Strained`, `Link.Jammed` and the lull of dials are still modes, and the publisher's whole segments are one more.
- Only `feign-queue` has been run against crowding. No adversary lies about its rank.
