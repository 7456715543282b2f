# What is still wrong or missing

## Open bugs

Each has a page, and a test that is expected to fail. Most of those that leave a node behind were seen only in the simulator.
A bare number is one of [the five promises](../README.md#what-it-promises). One with a P is from [the longer list](../lab/outside/PROMISES.md).

<!-- generated from journal/bugs by go generate -->

**These lose data, or give a wrong answer.**

| | What is left, and how to avoid it | State | Promise |
|---|---|---|---|
| [B5600](bugs/B5600-a-thin-link-passed-for-withholding.md) | Without UDP, on a downlink of about 64 kbit/s or less, a node that fetches large blocks of a heavier chain now and then answers from its old head meanwhile. So it does on any link where one block needs over three minutes. | partly open | 3: P25 |

**These stop the chain or finality.**

| | What is left, and how to avoid it | State | Promise |
|---|---|---|---|
| [B1342](bugs/B1342-starved-leaders-lose-their-lease.md) | On processors that are badly starved, a group confirms next to nothing. | partly open | P91 |
| [B2100](bugs/B2100-engine-ahead-stops-a-restored-group.md) | If a forced certificate rules out the branch that a group's engines have followed, and they have no `BlockAt`, the group waits if they cannot `Restore` or its nodes have forgotten that branch. Give the engines `BlockAt`, or empty them. | partly open | P91 |

**These leave a node behind.**

| | What is left, and how to avoid it | State | Promise |
|---|---|---|---|
| [B38](bugs/B38-thin-uplinks.md) | Among hundreds of nodes whose uplinks have under three times the rate of a chain of blocks of 10 to 50 KB, nearly all can be 10 to 40 s behind for minutes after a cold start. A hundred such nodes keep up. Uplinks of over three times what the relay takes avoid it. | partly open | 5: P42 |
| [B39](bugs/B39-sites.md) | A hundred nodes that start together behind a link of 9 Mbit/s need up to two minutes to reach the tip, and with large blocks even a small site may not be live after 100 s. Allow each node 200 kbit/s of the link, beside five copies of the chain. | partly open | 5: P42 |
| [B40](bugs/B40-runs-of-large-blocks.md) | While a run of large blocks exceeds the links or nearly fills them, nodes are up to 6 s behind, and a few are 9 s behind and refuse some queries. Size links for the runs, and not for the mean. | partly open | 5: P42 |
| [B41](bugs/B41-no-udp.md) | A node without UDP whose uplink narrows to 0.3 Mbit/s is sometimes 8 s behind for a while. With runs of large blocks and only far peers, one is 6 to 9 s behind in each run. A steady 1 Mbit/s up and a near peer avoid it. | partly open | 5: P42 |
| [B140](bugs/B140-room-for-answers.md) | About 45 hostile peers that take an answer and then stop reading can hold a server's other peers to about 256 KiB a round trip, which beyond 300 ms is less than full blocks need. Have nearer suppliers, or several. | partly open | 5: P42, P83 |
| [B141](bugs/B141-asked-crowd.md) | About 100 hostile peers that leave answers unfinished can keep a node from taking full blocks from a peer that dialled it: for 16 minutes if that needs 30 s for one, and for hours if it is far slower. Pin a peer that can be dialled. | partly open | 5: P41, P55, P83 |
| [B170](bugs/B170-leeches-on-thin-uplinks.md) | Where honest uplinks have under three times the chain's rate, hostile leeches delay a cold start by about a minute. The others then kept within 3 s in three runs, and in a fourth 15 of 40 were 6 to 11 s behind. | partly open | 5: P42 |
| [B200](bugs/B200-thin-bootstraps.md) | If hundreds of nodes start at once, and the few that listen are all thin, one in twenty-five is not live for 30 to 60 s. Give them a listener with a wide uplink as a bootstrap. | partly open | 5: P41 |
| [B240](bugs/B240-drippers-on-a-thin-link.md) | A node with only 1.5 times the chain's rate, among many peers that hold answers back, can now and then stay seconds behind and refuse queries for two minutes after its start. A wider link shortens that. | partly open | 5: P42 |
| [B310](bugs/B310-appointments-with-a-stranger.md) | Thousands of liars that surround a node and also besiege its only honest peer can keep it behind for hours, if that peer has not yet supplied it and they can tell when the node is due there. They can if its queue is short, or it runs `d759740e`. Naming that peer as a bootstrap or a pin avoids it. | partly open | 5: P41, P55, P85 |
| [B380](bugs/B380-upkeep-on-a-slow-downlink.md) | On a downlink of about 64 kbit/s or less, a node with several peers can stay behind a large block for good. | partly open | 5: P41, P42 |
| [B765](bugs/B765-thin-neighbours-of-the-sequencer.md) | If the sequencer shares a link with nodes on thin uplinks, a node or two outside are now and then 10 s behind. Give the sequencer a link of its own. | partly open | 5: P42 |
| [B782](bugs/B782-squeezed-uplink.md) | While other traffic leaves a node only about 60 kbit/s of its uplink, it can fall 6 to 23 s behind. Keep 0.5 Mbit/s free for it. | open | 5: P42 |
| [B997](bugs/B997-liars-within-a-site.md) | If half of a site's nodes withhold, and claim to import every stripe, the others are up to 13 s behind. Share a narrow link only with nodes that you trust. | partly open | 5: P42 |
| [B1267](bugs/B1267-crowd-at-the-only-peer.md) | A crowd that drains a node's only honest peer keeps the node from the tip. The node falls ever further behind for as long as the crowd stays. | open | 5: P41, P42 |
| [B1268](bugs/B1268-every-path-thin.md) | A node whose every path is thin is up to 50 s behind at first, and one in five needs up to two and a half minutes to stay at the tip. | partly open | 5: P42 |
| [B1270](bugs/B1270-thin-publisher.md) | Behind a thin publisher, runs of large blocks leave some nodes over 6 s behind. A few nodes are up to 8 s behind, and may refuse queries for a second. | open | 5: P42 |
| [B1271](bugs/B1271-link-falls-to-the-least.md) | A node whose downlink falls to 1.6 times the chain's rate is now and then 7 s behind. It is rare, and the node goes on answering. | open | 5: P42 |
| [B1323](bugs/B1323-random-worlds.md) | In about one simulated random network in seven, some nodes are seconds late or slow to go live. In one in fifty, some never go live: those without UDP on a heavy chain, or those behind one shared link. | open | 5: P41, P42 |
| [B1325](bugs/B1325-real-costs.md) | A node with a slow disk and a thin link, or with a very slow disk, catches up late. | partly open | 5: P41, P42 |
| [B1501](bugs/B1501-thin-publisher-answers-nobody.md) | Behind a publisher with about 500 kbit/s up, about one new network in twelve has nodes that are up to 18 s behind. | partly open | 5: P41 |
| [B1880](bugs/B1880-full-block-outlasts-its-chunks.md) | A block or a run that takes over 20 s to leave a thin publisher, or over 8 s without UDP, can keep all nodes behind for a minute or two. | partly open | 5: P42 |
| [B4074](bugs/B4074-a-thin-link-wins-a-trial-of-tcp.md) | A node with only 1.5 times the chain's rate, among peers that hold answers back, can move most of its peers to TCP for no gain, and is then up to 20 s behind for minutes. A wider link should avoid it. | open | 5: P42 |
| [B4280](bugs/B4280-runs-outlast-thin-uplinks.md) | If a run of large blocks takes every node's uplink 8 s, nodes fall about 13 s behind, some twice that, and refuse queries, and then recover. Size the uplinks for the runs, and not for the mean. | open | 5: P42 |
| [B4281](bugs/B4281-site-of-ten-falls-behind.md) | With blocks of 500 KB, ten nodes behind a link of 5.5 times the chain's rate can go live, and then fall over 100 s behind together. A wider link should avoid it. | open | 5: P42 |
| [B5201](bugs/B5201-upkeep-fills-a-very-thin-publisher.md) | A publisher with under about 700 kbit/s and ten blocks a second can leave nodes behind, even at 1.5 times the chain's rate. | open | 5: P42 |
| [B5202](bugs/B5202-slow-return-after-an-overload.md) | After the publisher's uplink has been too thin, nodes can need a minute longer to reach the tip than the backlog takes on that link. | open | 5: P42 |
| [B5207](bugs/B5207-policed-udp-at-the-publisher.md) | If the sequencer's node may send less UDP than the chain needs, nodes move to TCP but keep falling up to a minute behind. Run it with `--no-udp`. | partly open | 5: P42 |
| [B5416](bugs/B5416-extra-blocks-keep-a-download-waiting.md) | On a tight disk a skip can pause for room that the node's own extra blocks take. It says so, and goes on once space is freed or the node is restarted. | open | 5: P41 |
| [B5604](bugs/B5604-a-reorg-is-slow-where-cpu-is-short.md) | Nodes with little CPU to spare need up to a minute to follow a reorg of 20 full blocks, not 10 s, and a herd that rejoins through one needs up to two. | open | 5: P47 |
| [B5606](bugs/B5606-one-honest-peer-stays-seconds-behind.md) | A node with one honest peer on a narrow path, and 60 liars, now and then stays 4 to 6 s behind after it has caught up. | open | 5: P42 |
| [B5607](bugs/B5607-a-thin-newcomer-drops-chunks-of-state.md) | On a link of about 120 kbit/s, a new node with a checkpoint may not get even a small state in seven minutes. Without a checkpoint, or on twice the link, it arrives. | open | 5: P41, P42 |

**These pass a bound, refuse without need, or break a lesser promise.**

| | What is left, and how to avoid it | State | Promise |
|---|---|---|---|
| [B931](bugs/B931-headers-beside-a-crowd.md) | Tens of long signed branches side by side take headers past their share of memory, and a thousand can take a node past its bound. | partly open | P50, P54, P77 |
| [B1095](bugs/B1095-geth-waits-for-a-snap-sync.md) | A geth of the default scheme that is killed within a chain's first 129 blocks follows again only after a clean restart. The guide's scheme avoids it. | partly open | docs/execution-clients.md |
| [B1097](bugs/B1097-no-state-at-finalized.md) | With such a geth, wallets can read no state at `finalized` while that trails by over 128 blocks. | partly open | docs/execution-clients.md |
| [B1261](bugs/B1261-liar-at-the-same-address.md) | A node at the tip refuses a newcomer if a banned liar shares its IP address. | partly open | P55 |
| [B1272](bugs/B1272-one-subnet-stalls-all-handshakes.md) | About 46,000 addresses in hundreds of subnets can keep every new inbound peer out. | partly open | P55 |
| [B1760](bugs/B1760-siege-passes-the-memory-bound.md) | With the least `--memory`, on many starved cores, hostile peers and callers together can take a node a few MiB past its bound. | partly open | P50 |
| [B1769](bugs/B1769-no-state-at-height-0.md) | A chain cannot begin with a state at height 0, or above height 2^52. Such a genesis is refused with the reason, so begin at height 1. | open | The contract's "any height" |
| [B3245](bugs/B3245-cut-copy-of-the-manifest.md) | If a state's newest `.pages` or `.mirror` file loses only its last few kilobytes, no log says so. They hold a spare copy of the manifest, of which three others remain, and the next checkpoint writes it again. | open | 2: P13 |
| [B3930](bugs/B3930-reorg-below-a-synced-state.md) | After `--client-sync`, a reorg that goes over 64 blocks below the head that geth was given leaves it stuck, until its data is deleted. Reads are refused meanwhile. | open | docs/execution-clients.md |
| [B3971](bugs/B3971-streamed-block-waits-for-two-leaders.md) | With streaming, if a leader and its successor are lost a second apart at the peak, a block can be about 3 s late at every node. Whole blocks, the default, stayed under 2 s. | open | results/simulated.md |
| [B5205](bugs/B5205-quiet-subscriber-passes-the-memory-bound.md) | At a full block every 100 ms, a subscriber that does not read can take the sequencer's own node past a small `--memory`. A hidden one is safe from strangers. | partly open | P50 |
| [B5312](bugs/B5312-liars-that-name-a-record.md) | Its forged headers are excused for as long as it keeps dialling again, and a liar that the node dials can make `doctor` report `old-genesis`. No answer changes. | open | P51 |
| [B5317](bugs/B5317-a-wrong-date-made-finality-old.md) | If the signer's clock is behind by more than `maxFinalAge`, every node is stale from when a misdated block is final until a rightly dated one is. So is a node whose own clock is that far ahead. Act on `signer-clock` and `wrong-clock`, which show first. | open | P70 |
| [B5412](bugs/B5412-memory-is-given-back-late.md) | A node with a state of over 10 GB gives no memory back amid a reorg or a window of replay, so a program that grows quickly beside it can have it killed. Setting `--memory` avoids that. | partly open | P48 |
| [B5418](bugs/B5418-garbled-sectors-spoil-both-records.md) | On a disk that garbles the sectors which it is writing when the power fails, a node can lose its head record, and then waits for a fresh block even with `--allow-stale-start`. It gives no wrong answer. | open | 2: P16 |
| [B5419](bugs/B5419-pruned-log-is-deleted-again.md) | Logs of blocks that a node had pruned are not used if you put them back, though they are no longer deleted. Restore the whole directory instead. | partly open | 2: P13 |
| [B5510](bugs/B5510-stop-cuts-large-replies.md) | Behind a balancer, a restart or a kill of a node cuts a large reply that a slow client is still reading. Ask again. | open | P114 |
| [B5511](bugs/B5511-pause-amid-an-undo.md) | If a node refuses queries for 15 s while it sends an `undo` of several pages, the subscriber is cut off and never gets it. Resume with `after`. | open | P78 |
| [B5512](bugs/B5512-greedy-address-starves-a-subscriber.md) | An address with hundreds of subscriptions to old blocks of very many writes can keep another's subscriber from regaining the tip after a reorg. Limit connections at a proxy. | open | docs/rpc.md |
| [B5514](bugs/B5514-retired-key-looks-like-a-lie.md) | After a rotation, both verifiers refuse an honest node's block of the old key with the error that means a lie. Ask for such a block by hash. | open | P62 |
| [B5515](bugs/B5515-costly-calls-collapse.md) | With more callers of proofs at `finalized` than a node can serve, it answers about a tenth of what it could. Limit concurrent calls at a proxy. | open | docs/rpc.md |
| [B5516](bugs/B5516-signer-checks-for-no-room.md) | A signer whose state is damaged builds another beside it without checking for room, and fails if the disk fills. Free some disk, and start it again. | open | 2: P13 |
| [B5602](bugs/B5602-a-slow-disk-makes-a-refusal-endless.md) | While its commits take seconds and new blocks keep coming, a node that has heard of a heavier chain which nobody supplies refuses queries for as long as that lasts. | open | 3: P25, P26 |
| [B5605](bugs/B5605-a-mild-udp-policer-is-never-left.md) | Behind a policer that allows UDP only a little more than the chain needs, a node stays one to three seconds late, though TCP would be on time. `doctor` may not say why. | open | 5: P42 |
| [B5608](bugs/B5608-junk-prolongs-a-refusal.md) | If nobody supplies a signed, heavier chain, slow junk for its blocks can make a node refuse queries for 190 s, not 10. That now takes a node that has no UDP, or gets no blocks of 32 KB or more at 4 Mbit/s meanwhile. | partly open | 3: P25 |

<!-- end of generated text -->

## Not yet settled

Those that could have lost data or answered wrongly [have been tried](fates.md#sightings-that-were-settled-later). By reading, the rest cost only time or memory.

- [The latest trials](trials-of-the-rules.md#leads) left leads that nobody has tried. Some of those could lose data or answer wrongly.
- One start of a node after a power cut [hung for 40 s](trial-of-sending-ahead.md), in about 400 (K17). [1,700 more](hung-start.md) did not repeat it.
- On seed 81, `fast-day` often misses its limit of 700 ms just after the failover. Two draws gave 747 and 772 ms, and with B3760's fix 672 and 786. So that bug is not the cause, which has not been traced.
- Some alarms of [the last checks of every promise](last-check.md) were put down to load or to the rig only by inference.
- At a load of 300 on 32 cores, `p2p.TestFloodingPeersShareOneRateOfControlMessages` failed once under the race detector, and the jobs `tip` and `stale-tail` once each. All three were starved: the flood never reached the rate, a call met its limit of time, and a replay of 3 CPU seconds took 16 s. None allows for that.
- A group's member once had not exited 60 s after SIGTERM, in a run under strace. About 1,350 further stops all ended. `Close` waits without a limit for the disk. A write that fails during it was suspected, but 300 such stops all ended (`TestCloseReturnsThoughAWriteFailsMeanwhile`). A `tessel-engine` once exited with no message, around a pause. The rig may have caused either.
- In one catch-up amid a stall of 1.8 million blocks, a node of 32 MiB slowed from 4,200 blocks a second to 400.
- On 1,000 real nodes that were short of CPU, the checker once saw a node refuse queries 12 s after its last saved block ([that run](proof-on-many-machines.md#1000-nodes)). Three later runs raised no alarm.
- P25 excuses a node's disk and processor, and the node and the simulator's judge also excuse a busy downlink ([B5600](bugs/B5600-a-thin-link-passed-for-withholding.md)). The promise does not say so.
- `node.TestASlowHonestPeerCanSupplyAStateOfLargeValues` failed once at idle priority on an overloaded machine. That was not traced.
- Starved nodes lower the estimates of their uplinks, and infer a shared link that does not exist ([starved-relays.md](starved-relays.md)). That has no test.
- Raft 1.7.3 logs a member's address without its lock when a send fails, which races with a move of that member. The race detector reported it twice, in the test that moves a member which is cut off. Waiting for the silence first did not help, so that test now runs without the detector. The race remains in the library.
- Raft never answers a call that is under way when a member closes, so one goroutine then stays. The check for leaks in package `sequencer` met that once, and now leaves out that one wait.
- Go's race detector can crash under `synctest` ([B1623](bugs/B1623-race-detector-crashes.md)). Only the tests that use `testmark.OnFakeClock` guard against that.
- Just after a restart, a node sometimes asks its one peer twice within 50 ms for the same headers ([seen in a test](review-of-changed-tests.md)). Two dials that cross are the likely cause, but it did not show in 92 more runs.
- On 251 real machines, a region that had [stalled after a failover](bugs/B3760-region-taken-for-a-site.md) went on fetching, 3 s behind, until the peak ended. In the simulator it returns to the relay within seconds. Another region's lag of 1.3 s in that run has not been traced.
- Seen only in simulation, with no test yet: liars undo much of what [B766](bugs/B766-tiers-before-age.md) to B769 gained in runs of large blocks, and nearby drippers keep a node without UDP 3 to 12 s behind.
- One real run of three of [B561](bugs/B561-long-list-that-fails-otherwise.md)'s case still had no event after 90 s. In 36 more runs, on another rig, the event always came within 30 s.
- The herd of 80 real nodes on shaped links was run once, short of processors, and 18 reached the tip only after the chain had stopped (`d759740e:results/promises.md`). That has no test.
- Not run since the fixes: worlds 9018 and 610018.
- [B160](bugs/B160-stolen-turns.md) names a way in which turns may find blocks only by chance. Attempts to show it have failed.
- A conflict of certificates once halted only the cut-off node that had approved the lower one, in one run of four. By reading, that is [B1572](bugs/B1572-conflict-reaches-only-neighbours.md)'s rule: a halted node spreads a conflict only if a peer brought it the lower certificate. It was not run again.
- Three nodes once [stayed at block 45](runbooks-under-faults.md#the-nodes-that-stayed-at-block-45). Peers that have pruned the next block give the same status, but that run's data is gone.

## Older sightings of broken promises

Each belongs to an open bug, or to [a known way to fail](fates.md) that later trials have not settled. The figures from here on are from before `d759740e`, unless they say otherwise.

- [B1323](bugs/B1323-random-worlds.md): Of 100 fresh random worlds, 19 broke promise 5 in their last minute, and one did not finish (`d759740e:results/worlds.md`). Only 780006 has been traced, in which one node never left block 0. It belongs to [B39](bugs/B39-sites.md#a-node-that-reaches-no-bootstrap).
- [B1323](bugs/B1323-random-worlds.md): The target on random worlds is missed (`d759740e:results/worlds.md`): of 200, 101 were close and 35 failed, 27 of them with a shared bottleneck. That was before the fixes for thin networks, and before worlds were judged by `lab/steady` too.
- [B1323](bugs/B1323-random-worlds.md): Four of the six worlds that failed among seeds 930000 to 930029 still do, mostly by one to four late nodes ([late-nodes.md](late-nodes.md#what-is-left)). `fast-day` meets its limits after the failover [only narrowly](new-publisher.md#result).
- The mode `Relay.Strained`, and a publisher that can send three times what its uplink carries, are in [last-modes.md](last-modes.md#what-is-left).
- [B1270](bugs/B1270-thin-publisher.md): A thin publisher still takes half a minute to recover once every node wants history from it, and world 7358 sometimes never does ([handshake-storms.md](handshake-storms.md)). A listener does not limit handshakes to a share of its uplink.
- [B1270](bugs/B1270-thin-publisher.md): Behind a thin publisher a lost chunk near a root still costs a pull or a chain of rebuilding. Such worlds stay at 1.0 to 1.2 times their limit.
- [B782](bugs/B782-squeezed-uplink.md): A node whose uplink falls to under 0.1 Mbit/s keeps the parents that it has, but cannot replace those that fail meanwhile (world 9181).
  Its parents also stop sending when its reports do not come, and over TCP its acknowledgements stop them. Both fresh worlds that failed in [the last trial](critical-paths.md), 7020 and 7068, are of this kind.
- [B1271](bugs/B1271-link-falls-to-the-least.md): Where cross traffic leaves under 2 Mbit/s down, the coding of small blocks alone fills the link (world 9187, at four times its limit).
- [B1271](bugs/B1271-link-falls-to-the-least.md): On one and a half times the chain's rate a node can be 5 to 15 s behind in its first minute, and once more when it first has to leave the relay ([thin-links.md](thin-links.md)).
  Peers that send whole answers long after a `Cancel` can prolong that, by one answer each.
- [B240](bugs/B240-drippers-on-a-thin-link.md): Among 24 Sybils that drip, a node that has caught up over a long, narrow path stays up to 5 s behind, and once 6.6, since it waits for the relay before it fetches ([following.md](following.md)).
- [B1501](bugs/B1501-thin-publisher-answers-nobody.md): Nothing paces handshakes, probes of the MTU or streams, and they alone can fill an uplink of 500 kbit/s.
- [B1325](bugs/B1325-real-costs.md): In a container of 890 MB the pages of 17 GB no longer all fit, so a write takes 1.14 reads ([the runs](cheaper-state.md#in-a-real-node)).
- [B39](bugs/B39-sites.md): Among eight real nodes a small site takes 20 to 36 s to come back from a power cut ([lying-to-the-relay.md](lying-to-the-relay.md#on-real-processes)).
- [B170](bugs/B170-leeches-on-thin-uplinks.md): A leech that has once sent a useful chunk is not shunned on a thin uplink.
- `K70`: A node without UDP on lossy paths can leave the relay and then fetch more slowly than the chain (world 9004 at `df930d4`). Later runs have not shown it, but nothing was changed for it.
- `K37`: `sybil-nat` met its limits in its one full run, but in a shorter one a node went 11.5 s without a fresh head, against 10. A few nodes behind NAT live on one honest peer, and need hundreds of dials to find another.
  If that peer is punched it cannot introduce them ([hole-punching.md](hole-punching.md#sybils-use-up-the-introductions)).
- `K52`: A node with eight or more peers still drops a punched peer that fails only because it has been cut off, and that peer cannot dial it again. The relay should withdraw stripes that it cannot supply, and so not be blamed.
- `K67`: With three neighbours, `onenode` often sees blocks arrive seconds late, even without load. Whether `unread-changes` makes that worse is not settled.
- `K34`: `betrayal-in-reorg` [narrowly misses](../results/simulated.md#the-fast-chain-failovers-and-reorgs) its limit of 10 s on 1,000 nodes, and has not been run on 4,000.
  Offers are out of date in a backlog. The penalty that spreads stripes over parents only limits the harm of that, and has been priced only on 100 to 128 nodes.
- `K42`: Depths in offers are believed ([what that and other lies gain](lying-to-the-relay.md)). Liars can lengthen tolls, put off a search for peers for two minutes, or have a thin publisher blame an honest root ([the review](review-of-changed-tests.md#the-deletion-of-the-modes)).

The rest of this page lists limits and missed goals of speed. A model read each against the list of promises, and found that it breaks none. [The limits that the manual states](limits-against-promises.md) were read in the same way.

## Limits by design

- A revocation has not been timed on a large state, which a node saves before it drops the void blocks. An answer that arrives while it does is asked for again ([rules-record.md](rules-record.md#what-failed-on-the-way)).
- On a chain without rules keys, no one genesis file serves a verifying client on both sides of a key rotation. It refuses, and is never wrong: change files when the chain reaches the rotation ([B101](bugs/B101-retired-key-fools-clients.md)).
- A lone signer with a new journal cannot know of blocks that none of its node's peers shows it, and may sign rivals of them. To fail over, run a group of signers ([why](bugs/B02-sequencer-signs-rivals.md)).
- While the chain is stopped, a node that has lost both copies of its head record waits for its operator. An older directory that is started with `--allow-stale-start` answers from its old head, as stale ([why](head-record.md#the-two-cases-that-have-no-other-fix)).
- The time left in a catch-up is [a rough estimate](time-left.md). From genesis it is usually too short, by half or more on a slow disk.

## The block store and the stages

- A certificate for a height at which the head's own header is folded and lost has queries refused until a peer sends that header, or the next certificate comes.
- Swapped logs get their names back only at a start.
- A gap that nobody can fill keeps the node searching for holders for ever, at the search's slowest pace.
- A node without `--checkpoint` whose next block nobody has stays stuck, since it may start only from genesis. One that restarts in mid-skip waits its 30 s again.
- `harm-files` works only in the simulator. The scrub's effect on tip lag was [measured](damaged-files.md#the-scrub-and-tip-lag) only on a state that fits in the page cache.
- The fall of `saved.headers` that was seen once in a thousand restarts was reproduced only with reorgs; see [returning-nodes.md](returning-nodes.md).
- Headers that only a replaced checkpoint made final keep their `Final` marks on disk, though no run holds them. They count only inside a run, and `markStart` discards those at a new checkpoint ([B871](bugs/B871-mark-of-a-former-checkpoint.md)). Removing the marks would be simpler.

## The code

- Beside a peer's one score, the relay and the fetcher each keep their own measures of its speed.
- The GitHub workflow has never been run.
- `p2p.Network` has over 70 methods, and is probably several types: connections, datagrams, circuits and dial-backs.

## The lab

- Package `segment` has no test of a whole segment's encoding.
- The simulator's median for whole blocks is a fifth to a third below that of 100 real machines, though its p99 is within 7%. It takes all machines to be equally quick, and lets no datagram overtake another.
- An attack on 4,000 simulated nodes can need more than 32 GB, and so can `tip-16000`.
- In an hour's soak, descriptors rose from 40 to 49.
- Whether a hole punch works is drawn for each pair. Real failures cluster at the nodes whose NAT cannot be punched at all, and those are not modelled.
- Real runs of the lab punched no hole when that was tried, on 13 nodes. A node has one emulated socket, so calls get through its NAT wherever it has dialled, and it takes itself for reachable. Only `.ci/nat` punches real holes.
- Real runs on many hosts do not emulate a shared bottleneck. On chains of over 10,000 writes a second, or with a real group of signers, they check values only against proofs.
- A burst of loss takes so many packets of one connection, however far apart in time they are. That is harsh on quiet connections.
- Par leaves out the time to save and apply a block. On two cores a full block takes 56 ms to apply, and an fsync up to 15, at the median; so a world with both may be unable to come within 75 ms of par.
- In a world with long runs of large blocks, a thin node could be over 6 s behind at the very end, be right to refuse queries, and still fail the world.
- The policies cost the same 5 µs for every call, which was measured on the first relay.

## The peer set

- Introducers pass on the listening address of a node behind NAT until it has learned that it is unreachable, and the book keeps it. Where most nodes are behind NAT, many dials probably go to such addresses: a node in world 7358 makes two random dials a second.
- When all peers are late because the publisher is, a node blames them, and leaves near and punched slots empty for as long as the doubt lasts.
- Sybils that have supplied a node behind NAT can give it tens of inbound peers ([hole-punching.md](hole-punching.md)).
- `--max-peers` has been tried only in small tests, and what few peers cost in lag has not been measured. `--advertise` takes no DNS name, and has not met a real router.
- `--asmap` decides network groups, but the lottery for inbound slots still gives tickets to each /16, since every node must compute the same numbers.
- Splitting `Set` into owning types took the package from 3,200 lines to 3,900. Its tests still drive the whole `Set`.

## What peers cost

- `TestASiege` still fails with callers and hostile peers together: they add 82 ms at p50 and 800 to the worst block (`d759740e:results/one-node.md`). Callers alone now add next to nothing.
  Costly calls and the serving of history wait for a block, but what peers cost in the transport does not. The node stays at the tip, as P59 asks. For its memory, see [B1760](bugs/B1760-siege-passes-the-memory-bound.md).
- The intruder now lies in reports and floods with sealed datagrams, and `TestASiegeOfANodeThatIsCatchingUp` attacks a new node. In one run on 2,000 blocks and two busy cores (`1f214d2`), that took 15.8 s and 373 MiB to reach the tip, against 7.3 s and 183 MiB in calm. What those lies cost a node at the tip is not recorded.
- A hundred peers that send the relay's messages and subscribe anew for each draw 44 Mbit/s, and add about 50 ms of lag on two cores. All the peers' attacks together add 100 ms.
- History that nobody asked for is put together like any other.
- No attack on a real node leaves data of QUIC's unacknowledged. Only a unit test holds that charge.
- A chunk of state is dear because it is cut at the finalized block. Chunks now get half of the cores, and what that costs a node that starts from a checkpoint has not been measured.
- Answers with addresses are limited for each peer but have no limit for the node. Handshakes from sources that are new have none either: a hundred attackers that came back from a new host after each ban took 1.35 cores.
- Tables that quic-go has grown for full frames are not charged: about 400 KB a stream at the first window.
- The minute for which a starved node did not dial its only honest peer was not reproduced; four ways to it were closed. A peer that has never delivered, and is not asked during its trial, still waits for the rest of the book.

## Streaming

- `stream-thin-link` is met narrowly, in three runs. `stream-sybil-30` has only had trials (`d759740e:results/relay.md`).
- A segment that the sequencer signed and never handed over delays its block by about 4 s, until nodes fetch it by hash.
- Each speculative pass leaves undo records, so on a streamed chain a proof 31 blocks back takes five times as long. The passes of a block could be merged into one record.
- Joining a block from its segments takes 2.8 ms after the last has come. Most of that could be done as they arrive.
- The simulator takes a header's word for which attempt it is, so it undercharges a block that differs from its stream.
- Streaming costs small blocks more than it gains: history blocks took 1.7 to 1.8 copies against 1.5, to save 35 ms at p99.
- Neither the lab's signer nor a devnet's lone one keeps a journal. What a lone signer's two fsyncs add to the lag has not been measured.

## The state

- A cold node holds the peak, but [misses its goals](../results/one-node.md#a-cold-state) for time, CPU and writing ([why](keeping-the-disk-busy.md)).
- A restart at 300 GB, after long at the peak, [probably misses its limit](every-row-of-one-node.md#a-restart-with-a-large-tree). One amid a replay loses up to a sixth of the state in work.
- A block waits for two fsyncs, and [one cannot keep the promises](head-record.md#fewer-waits). Outside the state it takes [many times the CPU that it must](one-reader.md#the-budget), in hundreds of small wake-ups.
- The default memory budget has [not been tried](default-memory.md#sharing-a-machine) under cgroups of version 2, or with a state that is large enough to raise it.
- A node with all its blocks reads every one of them to build a lost bucket, though a peer could have supplied it at once.
- Taking a snapshot costs a node [a little more CPU](one-repair.md#taking-a-snapshot) than the limit of 8 s a GB, on a busy machine. It has not been measured on a quiet one, or cold.
- A salvage reads the whole state, and is not resumed: a restart before its first lost part has come begins it again, once the damage is met. It has been run on 0.8 GB at most. [The rest of its limits](one-repair.md#what-is-missed).
- A node that is damaged and has also been away for longer than peers keep blocks salvages its state first, and only then finds that it cannot use it.
- A write reads its bucket, which may be one value of 64 KiB. In a state of such values, a block of 100,000 deletions of absent keys reads gigabytes.
- Over a megabyte of entries whose paths share 64 bits cannot be cut into snapshot chunks. Finding such keys takes about 2^64 hashes.
- Blocks above finality are applied one by one, so the end of a catch-up costs what it does at the tip: cold, 80 ms for each of the peak's 18,000 on a disk of 90,000 reads a second ([why](cheaper-state.md#tried-and-not-kept)). A replay from genesis [slows down](swept-state.md#the-switch) once the disk has no room for a second copy of the state.
- The scrub's progress is in `Stats`, but not in the metrics.

## The RPC

- Queries have a p99 of 9 to 28 ms against 10, and subscribers 127 to 165 ms against 100 (`d759740e:results/one-node.md`). In one run queries also added 170 ms to the worst block.
- A query costs 64 to 92 µs of CPU against 60, and 93 to 119 with a proof against 80. Over a third of that is [Go waking threads](reserving-memory.md#what-a-query-costs).
- A flood of ordinary queries may keep three cores of four while a block is applied. The load `ordinary-queries` delayed no block, but reached only 1.3 cores.
- With more subscribers than the node has places for, an honest query now and then takes 200 ms. The cause is not known.
- Beside a crowd of stalled uploads or unread answers, a request of over 3 KiB or an answer of over 8 KiB waits about a second. While others wait for memory, one that is itself slow may be closed.
- When more different blocks or wide filters are being sent than the caches hold, each piece is read again, and [such readers can keep two workers busy](lagging-subscribers.md#what-stands-in-the-way).
- A query on a cold state [costs about three times the CPU](cold-queries.md#what-stands-in-the-way) of its goal. One that reads the history of a past block still keeps its worker while it waits for the disk.
- The PROXY protocol is not spoken, so callers behind a balancer of TCP that hides their addresses share one. See [fleet.md](fleet.md).
- By default any caller can keep a scan going until 1 GiB of disk is left, which keeps 75 GB of history a day at full blocks. `--scan-time` limits that, but also for a signer's copy and `snapshot save`.
- A sequencer copies its first state, and `snapshot save` a running node's, one chunk at a time, which is slower than a node loads a file. On four shared cores a save [adds a little lag](../results/moving.md), where none was wanted.
- A group adds [more lag](standbys-release.md#what-it-gains) than its targets under a near leader in small networks, and under a far leader of five. On links of 400 Mbit/s or less that lose packets in runs, a failover can take over 1 s while the last victim still catches up. See [nearest-leader.md](nearest-leader.md), and [commits on real machines](many-machines.md#what-is-left).

## The libp2p host

- It made `internal/net/p2p` 500 lines longer, and leans on three things that the library does not promise: `Conn.As`, the methods that its QUIC streams inherit, and a lent socket that calls itself a wildcard. Tests fail if any changes.
- AutoNAT has been reviewed once, by reading. Four admitted peers can use up a node's dial-backs. The simulator charges a dial-back a fixed time. Dial-backs have a fixed rate, which does not fall on a thin link as that of dials does.
  Bootstraps no longer test their visitors' addresses, so an advertised address is first passed on by the peer that dialled it back.
- DCUtR and its circuits add about 350 lines, and have been reviewed once, by reading. A hostile introducer that leaves a circuit unanswered can hold up punches to the node that it named for a minute.
  The simulator charges a circuit a fixed time, with no loss or queue.
- Frames of 128 bytes take a node about 60 MiB higher than before, though still within its limit. The cause is not known.
- Two dials to one id run one after the other, so a hole punch behind a dial to a dead address is too late. Holes are punched only over QUIC, and were tried only through Linux's NAT.

## The datagram transport

- Behind a queue of 10 ms, history takes more than Reno does ([whose-queue.md](whose-queue.md)).
- A node may replace a peer that it dialled although it is that peer's only supplier, which then loses its seniority. Among Sybils a node was 15 s behind soon after that, in one run of twelve.
- History yields only after a round trip. Beside four senders on 50 Mbit/s a block took 429 ms instead of 226, and overflowed the queue each time (real).
- A dialled peer with false timestamps can hide the queue of a node's downlink, and so keep its estimate from falling ([whose-queue.md](whose-queue.md#what-a-liar-gains)).
- A node that sends little keeps the guess of 25 Mbit/s, however thin its uplink. One with only TCP can be wrong by a factor of two or more either way.
- A queue of 10 ms still overflows: about 4% of a block's packets at 8 and at 50 Mbit/s.
- Two hostile children can raise the uplink's estimate until it overflows. No adversary in the lab hides a queue; only unit tests do, and [one trial](lying-to-the-relay.md).
- Arrival times are taken when the socket is read, not by the kernel. No real policer, Wi-Fi link or drifting clock was tried.
- A lost control message on a quiet link is repeated only after about a second. Small chunks for one peer do not share a datagram.
- With its congestion control it has 172 constants in 4,500 lines, which is far more than was meant ([each rule's worth](relay-rules.md)). The uplink's three kinds of evidence are the first place to simplify.
- The simulator charges a datagram as much CPU as a QUIC packet, and was not calibrated again against real nodes. The lossy catch-up scenarios were no slower at full size (`d759740e:results/sync.md`) at `816b1d0`, in two runs each, but the transport has changed since.

## The relay

- What is left since the modes were deleted is in [one-relay.md](one-relay.md#what-is-left). Most lines below are older, and have not been measured again.
- On a thin downlink each parent keeps to its own share, so in a clump the one that began last ends last, though the link has room. World 9086 is at 1.3 times its limit even with true rates.
- An uplink that has queued and then grows is found out by 5% at a time for a minute, unless a burst lasts 400 ms. No adversary has tried to raise a site's penalty on imports.
- **On real machines, a betrayal during a reorg, 4,000 nodes and a failover at the peak all miss their limits** ([many-machines.md](many-machines.md#what-is-left)).
- `thin-all` missed its p99 on one seed of three, with 3,120 ms against 2,000.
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

- A leech that asks only for what it is offered cannot be told from an honest child. `modest-leech` gives 700 to 1,050 ms against the 450 of `sybil-30`. About 100 ms of that is the price of granting a child's first stripes however long the queue is.
- Any peer can fetch every new block from the sequencer's node by hash: 49 copies in `starve`, against a limit of 10, or 13.5 with `--upload-limit` at 4 Mbit/s. [A default limit would break promise 5](relay-attacks.md#what-the-sequencer-uploads).
- A new connection may again borrow 16 chunks, and subscribe from the oldest segment that is held.
- Only `sybil-30` and `sybil-nat` have been run on 4,000 simulated nodes, in one placement. The other attacks have been run on 1,000 at most.

## The download

See [congestion-collapse.md](congestion-collapse.md).

- When most of its peers are seconds behind too, as at the start of `thin-all`, two in three of a node's requests are refused, because "following" is taken to cover the newest blocks. Each costs a round trip.
- In `overload` the slow nodes use half of their link, down from 0.70 ([left-behind.md](left-behind.md#what-it-cost)), and 0.8 is wanted ([thin-links.md](thin-links.md#overload)). The others' p99 [misses its limit](../results/simulated.md#other-scenarios-and-attacks) too.
- When it sees only history, the transport takes peers that are all slow for a full downlink. The fetcher works around that; the relay is misled when it subscribes again.
- Peers that drip together, and slow down in step whenever others are auditioned, limit the auditions to four peers a minute. No adversary does this yet.

## Operations

- The simulated figures in `results/` were measured before the simulator had [the node's present costs](bugs/B1325-real-costs.md).
- The whole CI took 13 minutes at `46819997`, on 32 cores with a warm build cache. It has yet to pass three times in a row within 15 ([quick-ci.md](quick-ci.md)).
- Outside the state a full block takes [about four times the CPU](cheaper-packets.md#the-roofline) that it needs.
- A peer's rest still grows to 8 s for refusing blocks that nobody has, and the block that it does have waits for that. A withheld *chain* of over eight blocks can still take each turn by chance.
- Replayed fragments of a heavier branch rest a peer from loose gaps for up to 8 s. Headers that it does have wait for that, if no certificate leads to them: up to 9 s (simulated). See [B942](bugs/B942-fragments-rest-the-only-peer.md).
- The forecast of disk for an archive's catch-up starts low, because the state grows after its blocks have been saved. It has been tried only on 1.8 GB, and for a snapshot only in a unit test.
- No release has spoken two protocol versions, so [the rules for an overlap](../docs/upgrading.md#versions) are untried. A node logs a header of a later version, but no finding says "upgrade".
- `SECURITY.md` names no address of its own, and relies on the host's private reporting being switched on.
- The systemd unit has never been run by systemd, nor the Dockerfile by Docker. IPv6 has been tried on loopback only.
- go-ethereum from 1.17.11 cannot be linked into one program with package `node` ([ethereum.md](ethereum.md)).
