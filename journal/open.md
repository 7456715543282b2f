# What is still wrong or missing

## Open bugs

Each has a page, a test that is expected to fail, and a line in [the README](../README.md#known-issues).
A bare number is one of [the five promises](../docs/promises.md). One with a P is from [the longer list](../lab/outside/PROMISES.md), and its [verdict](../results/promises.md#verdicts) names the bug.

| | What | State | Promise |
|---|---|---|---|
| [B38](bugs/B38-thin-uplinks.md) | With small blocks on thin uplinks, a network that had fallen behind stayed there | partly open | 5: P42 |
| [B39](bugs/B39-sites.md) | Nodes that share one narrow link fell behind together, and stayed there | partly open | 5: P42 |
| [B765](bugs/B765-thin-neighbours-of-the-sequencer.md) | Neighbours of the sequencer on thin uplinks fill the link that they share with it, and never see that | open | 5: P42 |
| [B292](bugs/B292-false-leader-and-feigned-losses.md) | A false leader and feigned losses keep a lean node behind for minutes | partly open | 5: P42 |
| [B40](bugs/B40-runs-of-large-blocks.md) | After a run of large blocks, a thin network never reached the tip again | partly open | 5: P42 |
| [B41](bugs/B41-no-udp.md) | A node without UDP on a thin uplink fell behind for good | partly open | 5: P42 |
| [B782](bugs/B782-squeezed-uplink.md) | A node falls behind while other traffic takes nearly all of a thin uplink | open | 5: P42 |
| [B170](bugs/B170-leeches-on-thin-uplinks.md) | Liars that leech keep a whole thin network behind | partly open | 5: P42 |
| [B200](bugs/B200-thin-bootstraps.md) | When a whole network starts at once, thin bootstraps leave some nodes without a peer | partly open | 5: P41 |
| [B140](bugs/B140-room-for-answers.md) | A crowd that takes its answers slowly keeps a server from its other peers | partly open | 5: P42, P83 |
| [B141](bugs/B141-asked-crowd.md) | A crowd of peers that were asked can have a slow inbound peer dropped | partly open | 5: P41, P55, P83 |
| [B310](bugs/B310-appointments-with-a-stranger.md) | Liars can keep a node from its seat at a besieged honest peer that is no bootstrap | partly open | 5: P41, P55, P85 |
| [B237](bugs/B237-restarted-publisher.md) | Among 90% Sybils, nodes slip from the tip after the publisher restarts | partly open | 5: P41 |
| [B58](bugs/B58-repairs-of-the-state.md) | Repairs of the state discarded what was sound | partly open | 2: P13 |
| [B882](bugs/B882-unreadable-logs-of-the-state.md) | A fetched state whose logs alone could not be read for a while needs a peer to come back | open | 2: P13 |
| [B61](bugs/B61-unsaved-chunks.md) | On a slow disk 6 s of chunks were unsaved | partly open | 2: P10 |
| [B240](bugs/B240-drippers-on-a-thin-link.md) | Drippers can keep a thin node behind for two minutes after its start | partly open | 5: P42 |
| [B970](bugs/B970-slow-refusals-of-a-clump.md) | Peers that refuse slowly keep a node from a clump of blocks for over a minute | open | 5: P42 |
| [B380](bugs/B380-upkeep-on-a-slow-downlink.md) | On a very slow downlink a node with many peers does not reach the tip | partly open | 5: P41, P42 |
| [B513](bugs/B513-node-hangs-up-on-a-slow-link.md) | A node hung up on a caller that needed over a minute for one message | partly open | P32, P63 |
| [B542](bugs/B542-slow-subscribers-close-each-other.md) | Subscribers on slow links closed each other for ever at one large event | partly open | P63, P84 |
| [B967](bugs/B967-small-containers.md) | The budgets did not fit in a small container | partly open | P50, P54 |
| [B931](bugs/B931-headers-beside-a-crowd.md) | A full tree of headers does not fit beside a crowd of peers and callers | open | P50, P54 |
| [B976](bugs/B976-uploads-outrun-a-starved-collector.md) | Uploads outrun the collector of a node with more threads than cores | partly open | P50, P54 |
| [B977](bugs/B977-waiting-uploads-evict-each-other.md) | Honest uploads that wait for the collector evict each other | open | P59, P84 |
| [B957](bugs/B957-damage-behind-a-lost-header.md) | On a pruned node, one repair leaves damage that lay behind a damaged header | open | P19 |
| [B986](bugs/B986-checkpoint-at-a-certified-block.md) | A checkpoint at a block that was certified long before leaves the blocks below it unbacked | open | P17 |
| [B963](bugs/B963-checkpoint-left-out-after-an-unfinished-skip.md) | A pruned node without its state keeps the checkpoint of an unfinished skip when the flag is left out | open | P69 |

## Not yet settled

- **Of 100 fresh random worlds, 27 broke promise 5** in their last minute, and one did not finish ([results](../results/worlds.md#after-the-fixes)). All have been run again after later fixes, one only in small, and 11 then passed. That page names the open bug for each of the rest, but a few were not traced.
- **Of another 100, after those fixes, 19 broke it**, and one did not finish ([results](../results/worlds.md#another-100-fresh-worlds)). Only 780006 has been traced, in which one node never left block 0. It belongs to [B39](bugs/B39-sites.md#a-node-that-reaches-no-bootstrap).
- Seen only in simulation, with no test yet: liars undo much of what [B766](bugs/B766-tiers-before-age.md) to B769 gained in runs of large blocks, and nearby drippers keep a node without UDP 3 to 12 s behind.
- One real run of three of [B561](bugs/B561-long-list-that-fails-otherwise.md)'s case still had no event after 90 s. In 36 more runs, on another rig, the event always came within 30 s.
- Two real nodes on starved cores once fetched no block for about 35 s beside a live archive. They may have deferred to a mate at their site that was fetching a snapshot. It has not been repeated.
- A liar's true but old first chunk of state seemed to delay a new node by 29 to 46 s (real). The runs were inconclusive.
- The herd of 80 real nodes on shaped links was run once, short of processors, and [18 reached the tip only after the chain had stopped](../results/promises.md#narrow-links). That has no test.
- Not run since the fixes: worlds 9018 and 610018, and the siege on a state that fills its share of memory.
- `jsonrpc.TestACrowdThatNeverReadsDoesNotDelayOneWhoComesLater` and `TestACrowdOnBothSides…` run on the real clock, and failed once under `-race` on a machine with four times more work than cores. Starved on purpose, the first fails at `13df39dc` too. Neither was changed.
- [B160](bugs/B160-stolen-turns.md) names a way in which turns may find blocks only by chance. Attempts to show it have failed.
- `go run ./lab/defences` reports "A rival at the tip does not hide that the download is late" as not seen to fail, with and without the fix of [B942](bugs/B942-fragments-rest-the-only-peer.md). Its test passes without that defence, so it no longer shows that the defence is needed. Why has not been traced.
- History yields to a queue at its sender while its receiver is getting chunks, and can sink to a few KB a second. That was cured only for senior peers ([B45](bugs/B45-drained-friend.md)).

The rest of this page lists limits and missed goals. Its figures are from before the fixes of B01 and the rest, unless it names a bug.

## The block store and the stages

- A rival of 140,000 blocks that wins only by its last is fetched in quadratic time, as `liveness.awaited` walks its parents for each payload. On real processes that took about 200 s, with queries refused.
- A pruned node without `--checkpoint` whose state is damaged beyond what its own diffs can mend replays the whole chain, unless it is repaired before finality passes its former head, which a large state cannot be ([state-salvage.md](state-salvage.md#the-base)).
- Swapped logs get their names back only at a start. Swapped files of the state are treated as lost.
- A gap that nobody can fill keeps the node searching for holders for ever, at the search's slowest pace.
- A node without `--checkpoint` whose next block nobody has stays stuck, since it may start only from genesis. One that restarts in mid-skip waits its 30 s again.
- `harm-files` works only in the simulator. The scrub's effect on tip lag was [measured](damaged-files.md#the-scrub-and-tip-lag) only on a state that fits in the page cache.
- The fall of `saved.headers` that was seen once in a thousand restarts was reproduced only with reorgs; see [returning-nodes.md](returning-nodes.md).

## The code

- Beside a peer's one score, the relay and the fetcher each keep their own measures of its speed.
- The GitHub workflow has never been run.
- `p2p.Network` has 71 methods, and is probably several types: connections, datagrams, circuits and dial-backs.

## The lab

- The first relay was scored on only a part of the 200 worlds, and mostly the lighter ones ([results](../results/worlds.md)).
- The simulator's median for whole blocks is a fifth to a third below that of 100 real machines, though its p99 is within 7%. It takes all machines to be equally quick, and lets no datagram overtake another.
- An attack on 4,000 simulated nodes can need more than 32 GB, and so can `tip-16000`.
- In an hour's soak, descriptors rose from 40 to 49.
- Whether a hole punch works is drawn for each pair. Real failures cluster at the nodes whose NAT cannot be punched at all, and those are not modelled.
- Real runs of the lab punched no hole when that was tried, on 13 nodes. A node has one emulated socket, so calls get through its NAT wherever it has dialled, and it takes itself for reachable. Only `.ci/nat` punches real holes.
- Real runs have no shared bottlenecks, and ignore the key. On chains of over 10,000 writes a second they check values only against proofs.
- A burst of loss takes so many packets of one connection, however far apart in time they are. That is harsh on quiet connections.
- Par leaves out the time to save and apply a block. On two cores a full block takes 56 ms to apply, and an fsync up to 15, at the median; so a world with both may be unable to come within 75 ms of par.
- In a world with long runs of large blocks, a thin node could be over 6 s behind at the very end, be right to refuse queries, and still fail the world.
- The policies cost the same 5 µs for every call, which was measured on the first relay.

## The peer set

- A node with eight or more peers still drops a punched peer that fails only because it has been cut off, and that peer cannot dial it again. The relay should withdraw stripes that it cannot supply, and so not be blamed.
- A thin publisher still takes half a minute to recover once every node wants history from it, and world 7358 sometimes never does ([handshake-storms.md](handshake-storms.md)). A listener does not limit handshakes to a share of its uplink.
- Introducers pass on the listening address of a node behind NAT until it has learned that it is unreachable, and the book keeps it. Where most nodes are behind NAT, many dials probably go to such addresses: a node in world 7358 makes two random dials a second.
- When all peers are late because the publisher is, a node blames them, and leaves near and punched slots empty for as long as the doubt lasts.
- Sybils that have supplied a node behind NAT can give it tens of inbound peers ([hole-punching.md](hole-punching.md)). A node that has once been dialled from outside never punches again until it restarts.
- `--max-peers` has been tried only in small tests, and what few peers cost in lag has not been measured. `--advertise` takes no DNS name, and has not met a real router.
- `--asmap` decides network groups, but the lottery for inbound slots still gives tickets to each /16, since every node must compute the same numbers.
- Splitting `Set` into owning types took the package from 3,200 lines to 3,900. Its tests still drive the whole `Set`.

## What peers cost

- `TestASiege` still fails with callers and hostile peers together: they add 82 ms at p50 and 800 to the worst block ([figures](../results/one-node.md#the-siege)). Callers alone now add next to nothing.
  Costly calls and the serving of history wait for a block, but what peers cost in the transport does not. Memory holds, though the siege has not run on a state that fills its share, which at the tip is now 55% of `--memory` and not 25%.
- The intruder now lies in reports and floods with sealed datagrams, and `TestASiegeOfANodeThatIsCatchingUp` attacks a new node. In one run on 2,000 blocks and two busy cores (`1f214d2`), that took 15.8 s and 373 MiB to reach the tip, against 7.3 s and 183 MiB in calm. What those lies cost a node at the tip is not recorded.
- A hundred peers that send the relay's messages and subscribe anew for each draw 44 Mbit/s, and add about 50 ms of lag on two cores. All the peers' attacks together add 100 ms.
- History that nobody asked for is put together like any other.
- No attack on a real node leaves data of QUIC's unacknowledged. Only a unit test holds that charge.
- A chunk of state is dear because it is cut at the finalized block. Chunks now get half of the cores, and what that costs a node that starts from a checkpoint has not been measured.
- Answers with addresses are limited for each peer but have no limit for the node. Handshakes from sources that are new have none either: a hundred attackers that came back from a new host after each ban took 1.35 cores.
- Tables that quic-go has grown for full frames are not charged: about 400 KB a stream at the first window.
- The minute for which a starved node did not dial its only honest peer was not reproduced; four ways to it were closed. A peer that has never delivered, and is not asked during its trial, still waits for the rest of the book.

## Streaming

- `stream-thin-link` is met narrowly, in three runs. `stream-sybil-30` has only had trials ([results](../results/relay.md)).
- A segment that the sequencer signed and never handed over delays its block by about 4 s, until nodes fetch it by hash.
- Each speculative pass leaves undo records, so on a streamed chain a proof 31 blocks back takes five times as long. The passes of a block could be merged into one record.
- Joining a block from its segments takes 2.8 ms after the last has come. Most of that could be done as they arrive.
- The simulator takes a header's word for which attempt it is, so it undercharges a block that differs from its stream.
- Streaming costs small blocks more than it gains: history blocks took 1.7 to 1.8 copies against 1.5, to save 35 ms at p99.
- The devnet does not use the journal of package `sequencer`. What its two fsyncs add to the lag has not been measured.

## The state

- A full block takes 211 to 252 ms of CPU on 3 GB of state, against a limit of 150, and about three quarters of that is the state ([figures](../results/one-node.md)).
- A cold state writes 40 to 45 MB for a full block, four times what it did, to save reads ([cold-state.md](cold-state.md)). It counts as cold from ten times `--memory`, whatever the page cache holds.
- After an import or a long window, pages come back into memory only as writes touch them. Replay of a large state also keeps fewer pages than it did, and its estimate for the full size was not run again.
- A node with all its blocks [mends](state-salvage.md#mending) a damaged bucket from its diffs, back to the last write of its oldest key. That is often all of them, though a peer could have supplied it at once.
- Salvage holds an index of the damaged state's saved pages, a tenth of their size or less, whatever `--memory` is.
- Salvage reads the whole state, and copies it if there is room. It has been run on 150 MB at most. A mending holds up to 128 MiB, whatever `--memory` is.
- If the damage is in one of the few undo records that lead back to the final block, or that belong to the top pages of the tree, the state is salvaged only if its head becomes final in time.
- The loss of both checkpoint files still costs the whole state ([B58](bugs/B58-repairs-of-the-state.md)).
- A node that is damaged and has also been away for longer than peers keep blocks copies its state first, and only then finds that it cannot use it.
- Undoing 20 ordinary blocks takes about twice as long as it did, and the median block at the tip perhaps 4 ms more ([figures](state-integrity.md#what-it-costs)). Undo takes 1.5 MB a full block, not 0.8.
- A task of the state is reckoned from its writes, and [nothing but the seeded test](bugs/B67-state-memory-budget.md) holds it to that. The test does not count a window's diffs, which are the model's.
- Reading the past takes time in proportion to the blocks since. If finality stalls for a day, so does a proof or a chunk at the finalized block. Skip links in the undo lists would bound it. A query for many keys can then be over its 2 s (`-32005`), as one for 24 proofs was in a stall of 75,000 blocks. One key is answered however long it takes.
- A write reads its bucket, which may be one value of 64 KiB. In a state of such values, a block of 100,000 deletions of absent keys reads gigabytes.
- Over a megabyte of entries whose paths share 64 bits cannot be cut into snapshot chunks. Finding such keys takes about 2^64 hashes.
- The scrub's progress is in `Stats`, but not in the metrics.

## The RPC

- Queries have a p99 of 9 to 28 ms against 10, and subscribers 127 to 165 ms against 100 ([figures](../results/one-node.md)). In one run queries also added 170 ms to the worst block.
- A flood of ordinary queries that are not pipelined keeps three cores of four while a block is applied. No load in `lab/callers` does that.
- With thousands of subscriptions, an honest query now and then takes 200 to 500 ms. The cause is not known.
- With three neighbours, `onenode` often sees blocks arrive seconds late, even without load. Whether `unread-changes` makes that worse is not settled.
- A worker waits for the disk, so on a cold state three workers bound the rate of queries. Only 5,000 a second have been tried, on a fast disk.
- Batches of whole blocks from one address can hold its memory between them until they time out.
- Callers behind a proxy share one address. `X-Forwarded-For` is not read.
- A search for an unknown hash goes through the whole index. It is charged, but has been measured only on 31,000 blocks.

## The libp2p host

- It made `internal/net/p2p` 500 lines longer, and leans on three things that the library does not promise: `Conn.As`, the methods that its QUIC streams inherit, and a lent socket that calls itself a wildcard. Tests fail if any changes.
- AutoNAT has been reviewed once, by reading. Four admitted peers can use up a node's dial-backs. The simulator charges a dial-back a fixed time. Dial-backs have a fixed rate, which does not fall on a thin link as that of dials does.
  Bootstraps no longer test their visitors' addresses, so an advertised address is first passed on by the peer that dialled it back.
- DCUtR and its circuits add about 350 lines, and have been reviewed once, by reading. A hostile introducer that leaves a circuit unanswered can hold up punches to the node that it named for a minute.
  The simulator charges a circuit a fixed time, with no loss or queue.
- Frames of 128 bytes take a node about 60 MiB higher than before, though still within its limit. The cause is not known.
- Two dials to one id run one after the other, so a hole punch behind a dial to a dead address is too late. Holes are punched only over QUIC, and were tried only through Linux's NAT.

## The datagram transport

- History is too meek beside a flow that keeps a queue: one sender gets 0.6 to 1.4 of 20 Mbit/s, which is below the chain's rate, and four get 2.4 to 5.8. An earlier transport for history had Reno's share.
  A node that is behind, has one supplier and shares its link with a download may so not catch up. A receiver could divide one budget of queue among its senders.
- History yields only after a round trip. Beside four senders on 50 Mbit/s a block took 429 ms instead of 226, and overflowed the queue each time (real).
- With 20 ms of jitter history gets a third of a 10 Mbit/s path (simulated), and on a machine whose processes stall it got a third of a gigabit. Both look like a queue.
- Where nearly all of a node's parents have thin uplinks, it takes their queues for its downlink's: a tenth of the estimates in world 2 were under 0.07 of the truth, before [each verdict was bounded](critical-paths.md). Where all its children
  have thin downlinks, it may not find its own uplink's limit. The delay alone cannot say whose it is.
- A node that sends little keeps the guess of 25 Mbit/s, however thin its uplink. One with only TCP can be wrong by a factor of two or more either way.
- A queue of 10 ms still overflows: about 4% of a block's packets at 8 and at 50 Mbit/s.
- Two hostile children can raise the uplink's estimate until it overflows. No adversary in the lab lies in timestamps or reports; only unit tests do.
- Arrival times are taken when the socket is read, not by the kernel. No real policer, Wi-Fi link or drifting clock was tried.
- A lost control message on a quiet link is repeated only after about a second. Small chunks for one peer do not share a datagram.
- With its congestion control it has 172 constants in 4,500 lines, which is far more than was meant ([each rule's worth](relay-rules.md)). The uplink's three kinds of evidence are the first place to simplify.
- The simulator charges a datagram as much CPU as a QUIC packet, and was not calibrated again against real nodes. The lossy catch-up scenarios were [no slower at full size](../results/sync.md#at-01-loss) at `816b1d0`, in two runs each, but the transport has changed since.

## The relay

- **The target on random worlds is missed** ([results](../results/worlds.md)): of 200, 101 were close and 35 failed, 27 of them with a shared bottleneck. That was before the fixes for thin networks, and before worlds were judged by `lab/steady` too.
- **On thin networks and at sites, promise 5 can still break:** see [B38](bugs/B38-thin-uplinks.md), [B39](bugs/B39-sites.md), [B40](bugs/B40-runs-of-large-blocks.md), [B41](bugs/B41-no-udp.md) and [B170](bugs/B170-leeches-on-thin-uplinks.md).
- A node without UDP on lossy paths can leave the relay and then fetch more slowly than the chain (world 9004 at `df930d4`). Later runs have not shown it, but nothing was changed for it.
- A node whose uplink falls to under 0.1 Mbit/s keeps the parents that it has, but cannot replace those that fail meanwhile (world 9181).
  Its parents also stop sending when its reports do not come, and over TCP its acknowledgements stop them. Both fresh worlds that failed in [the last trial](critical-paths.md), 7020 and 7068, are of this kind.
- On a thin downlink each parent keeps to its own share, so in a clump the one that began last ends last, though the link has room. World 9086 is at 1.3 times its limit even with true rates.
- Behind a thin publisher a lost chunk near a root still costs a pull or a chain of rebuilding. Such worlds stay at 1.0 to 1.2 times their limit.
- Where cross traffic leaves under 2 Mbit/s down, the coding of small blocks alone fills the link (world 9187, at four times its limit).
- An uplink that has queued and then grows is found out by 5% at a time for a minute, unless a burst lasts 400 ms. No adversary has tried to raise a site's penalty on imports.
- **With 1,000 real nodes on slow machines, a deep reorg took 26 s with a herd and 59 s with a betrayal** ([results](../results/current.md#1000-real-nodes)). A shortage of CPU is the likely cause, but that is not proved. The simulator shows 10 s and 36 s with `--machines 100x8`, which is where to begin. 4,000 real nodes have not been run.
- `thin-all` missed its p99 on one seed of three, with 3,120 ms against 2,000.
- `sybil-nat` met its limits in its one full run, but in a shorter one a node went 11.5 s without a fresh head, against 10. A few nodes behind NAT live on one honest peer, and need hundreds of dials to find another.
  If that peer is punched it cannot introduce them ([hole-punching.md](hole-punching.md#sybils-use-up-the-introductions)).
- `tip-bursty`'s first full block takes 627 ms on 4,000 nodes, against 520. It has not been traced.
- It has 116 constants in 3,700 lines, and the transport under it 172 in 4,500. The first relay had 163 in 3,300, on 1,300 lines of transport. So it has fewer modes, but the whole is not smaller, and the few dozen constants that were meant are far off.
- Of the 205 rules of both, 48 have neither a test nor a measured gain, and 23 more have shown one only as a group ([relay-rules.md](relay-rules.md)). None has been switched off on more than 700 nodes.
- **The penalty for a shared link slows networks with short queues.** With queues of 10 ms on 100 nodes, half of them on 30 Mbit/s down and 10 up, p99 is about 900 ms, and 670 without the penalty (five runs). It was 628 before the penalty came.
- A peer has the peer set's one score, but the relay also keeps its lateness, window and earned stripes.
- New trees are random, and take 30 to 45 s to become good on thin links.
- `tip-crash` gives about 550 ms, against a limit of 600, and single runs differ by 100. In the block after the crash a node receives nearly twice what it needs, since pulls and parents all answer at once.
- In a network of three or four nodes the first block after a start takes over 2 s, since strangers may pull little, and copies are 1.4 to 1.8, since the publisher deals more stripes than its peers subscribe to.
- Nodes use about a tenth more CPU for a block than the first version, and more still when it is streamed (real, 1 GB of state).

## The relay under attack

- `betrayal-in-reorg` takes 15 s on 1,000 nodes, against its limit of 10, and under 8 on 128 ([backlog.md](backlog.md)). A third of what a slow node receives in a backlog is waste from moving routes.
  Offers are out of date in a backlog. The penalty that spreads stripes over parents only limits the harm of that, and has been priced only on 100 to 128 nodes.
- A leech that asks only for what it is offered cannot be told from an honest child. `modest-leech` gives 655 ms against the 450 of `sybil-30`. About 100 ms of that is the price of granting a child's first stripes however long the queue is.
- Any peer can fetch every new block from the sequencer's node by hash: 49 copies in `starve`, against a limit of 10, or 13.5 with `--upload-limit` at 4 Mbit/s. [A default limit would break promise 5](relay-attacks.md#what-the-sequencer-uploads).
- A new connection may again borrow 16 chunks, and subscribe from the oldest segment that is held.
- Only `sybil-30` and `sybil-nat` have been run on 4,000 simulated nodes, in one placement. The other attacks have been run on 1,000 at most.

## The download

See [congestion-collapse.md](congestion-collapse.md).

- **A site behind a bottleneck recovers only after it has fallen up to a minute behind**, and may fall behind again as its nodes return to the relay ([left-behind.md](left-behind.md)). Worlds 5100 and 9189 have a p99 of over 10 s, and in some runs end in such a relapse.
  Worlds 9176 and 5179 end with 9 and 3 nodes not live. A node without UDP sees no losses, so it never confirms a jam, and its streams crowd out the others.
- A node whose every path carries under a third of the chain's rate can fall half a minute behind. It returns to the relay only if it has UDP, and while its estimate of its downlink, which sinks to what arrives, has room for the stream.
- When most of its peers are seconds behind too, as at the start of `thin-all`, two in three of a node's requests are refused, because "following" is taken to cover the newest blocks. Each costs a round trip.
- In `overload` the slow nodes use 0.60 to 0.65 of their link, down from 0.70 ([left-behind.md](left-behind.md#what-it-cost)), and 0.8 is wanted ([thin-links.md](thin-links.md#overload)). At full size the others' p99 is 423 ms, against a limit of 398.
- A clump of over three blocks after a gap of over 6 s makes every node refuse queries until it has most of them, as promise 3 asks. World 5142 ends in one, and so fails.
- When it sees only history, the transport takes peers that are all slow for a full downlink. The fetcher works around that; the relay is misled when it subscribes again.
- Thirty nodes of 100 behind one link of 8 Mbit/s, with a block of 150 KB a second, need about two minutes to settle at the tip, and are up to 27 s behind until then (one seed).
- Since `8a7a438`, slow nodes in a small `overload` (60 nodes, 40 s) use 0.3 to 0.6 of their link, where they used 0.73. The cause is the trial of more peers in `breadth.go`.
- Peers that drip together, and slow down in step whenever others are auditioned, limit the auditions to four peers a minute. No adversary does this yet.
- On one and a half times the chain's rate a node can be 5 to 15 s behind in its first minute, and once more when it first has to leave the relay ([thin-links.md](thin-links.md)).
  Peers that send whole answers long after a `Cancel` can prolong that, by one answer each.

## Operations

- A peer's rest still grows to 8 s for refusing blocks that nobody has, and the block that it does have waits for that. A withheld *chain* of over eight blocks can still take each turn by chance.
- Replayed fragments of a heavier branch rest a peer from loose gaps for up to 8 s. Headers that it does have wait for that, if no certificate leads to them: up to 9 s (simulated). A stream of certificates for blocks that nobody has still rests it from all work, and held up a block for 15 s (simulated). See [B942](bugs/B942-fragments-rest-the-only-peer.md).
- The forecast of disk for an archive's catch-up starts low, because the state grows after its blocks have been saved. It has been tried only on 1.8 GB, and for a snapshot only in a unit test.
- No release has spoken two protocol versions, so [the rules for an overlap](../docs/upgrading.md#versions) are untried. A node that meets a header of a later version bans its sender, and no finding says "upgrade".
- `SECURITY.md` names no address of its own, and relies on the host's private reporting being switched on.
- The systemd unit has never been run by systemd, nor the Dockerfile by Docker. IPv6 has been tried on loopback only.
- go-ethereum from 1.17.11 cannot be linked into one program with package `node` ([ethereum.md](ethereum.md)).
