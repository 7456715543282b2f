# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. [results/](../results) has the current figures. Read an older page or report that is named as `COMMIT:PATH` with `git show`.

| | |
|---|---|
| [baseline.md](baseline.md) | The first whole node, on stock GossipSub, against which the rest is measured |
| **New blocks** | |
| [relay-stream.md](relay-stream.md) | The relay as a stream of segments with one mode: why its times are measured, and what each rule is worth |
| [one-relay.md](one-relay.md) | Prices, tolls and budgets in place of lean, the site leader and backoff: what each gains, and what got worse |
| [sending-ahead.md](sending-ahead.md) | Segments that leave while their block commits: how they are encrypted, what that costs, and how they end the stall at a failover |
| [trial-of-sending-ahead.md](trial-of-sending-ahead.md) | An independent trial of encrypted segments and of failovers: what they show, what old nodes pay, and five bugs |
| [reorg-at-link-speed.md](reorg-at-link-speed.md) | Where a deep reorg wasted a full link, why late nodes sat on 29 chunks of 32, and the sum of leeches' pulls |
| [sites-that-arrive.md](sites-that-arrive.md) | Why nodes behind a shared link stayed behind: two traces, the rules that cured them, and those that failed |
| [overloaded-publisher.md](overloaded-publisher.md) | What a publisher does when its uplink is too thin: the sweep, the design, what failed, and where to go on |
| [upload-cap.md](upload-cap.md) | Why `--upload-limit` caps everything, how the transport keeps it, and what it costs |
| [new-publisher.md](new-publisher.md) | How a standby's blocks use the old trees, and what of that was not needed |
| [last-modes.md](last-modes.md) | Why random worlds fail, what replaced the modes for choked and jammed links, and how a false site is forgotten |
| [trial-of-the-relay.md](trial-of-the-relay.md) | Why some nodes of random worlds never arrived, and a review of the rules for repair |
| [late-nodes.md](late-nodes.md) | Where the latest nodes of random worlds lose their time, what cured some, and what did not |
| [starved-relays.md](starved-relays.md) | Whom slow nodes wait for on machines that stall, why the first seconds of a peak are late, and what a starved node should not fetch |
| [relay-rules.md](relay-rules.md) | Every rule of the relay and the transport, switched off: which pay, which were deleted, and why most must stay |
| [relay-worlds.md](relay-worlds.md) | Why the relay failed on random worlds: shared bottlenecks, thin publishers and thin uplinks, and how little its constants matter |
| [critical-paths.md](critical-paths.md) | Where the slowest deliveries of large blocks lose their time: probes that overflow, downlinks that are underestimated, far roots and false spares |
| [tails.md](tails.md) | Why light chains had long tails: too few spare stripes under loss, and nodes whose uplinks fail |
| [rules-record.md](rules-record.md) | Changing keys with no restart: the rules, a model that searches them, five holes, and how a running node takes a record |
| [group-member.md](group-member.md) | A signer in a group: the high-water mark, hot standbys, passing the lead, and why the roll call went |
| [signing-rules.md](signing-rules.md) | Why each block outweighs, how finality is settled in the journal, what an operator may overrule, and how a group takes up new kinds of entry |
| [slow-leaders.md](slow-leaders.md) | Why a busy leader's commits queued, and the one rule by which the lead passes to a better member |
| [commit-or-leave.md](commit-or-leave.md) | Why a leader that commits nothing resigns, and how the members share the limit |
| [signers-only-extend.md](signers-only-extend.md) | Why signers stop at every block that their journal lacks, and how `adopt` moves the tip |
| [doubting-a-former-key.md](doubting-a-former-key.md) | What a new finality key leaves of the old key's headers and download, and the options that lost |
| [kept-is-the-record.md](kept-is-the-record.md) | Why the signers' own list, and not geth's pool, decides what waits and what is dropped |
| [commit-in-one-round-trip.md](commit-in-one-round-trip.md) | How a block leaves a group of starved signers with the fewest steps in a row, and what each change gains |
| [standbys-release.md](standbys-release.md) | Why a standby of three publishes a block before its far leader can, and why that is safe |
| [nearest-leader.md](nearest-leader.md) | How the lead first returned to a near member. **Replaced** by [slow-leaders](slow-leaders.md) |
| [one-signer.md](one-signer.md) | A lone signer as a group of one, and what still sets it apart |
| [recorded-keys.md](recorded-keys.md) | How a group agrees on its keys with no round trip in a commit |
| [replicated-journal.md](replicated-journal.md) | Raft among the signers: the transport, snapshots of 40 bytes, old disks, and what failover costs |
| [group-speed.md](group-speed.md) | Where a group's lag, failover and handover go, and blocks in datagrams with parity |
| [signer-state.md](signer-state.md) | How a signer gets its state from a pruned node, while finality moves on |
| [streaming.md](streaming.md) | Sending a block while it is built: segment sizes, signatures, and applying writes speculatively |
| [following.md](following.md) | When a node leaves the relay, why a restart was slow, and what each rule of the fetcher is worth |
| [upkeep.md](upkeep.md) | A budget for upkeep that shrinks with the queue, tiny blocks from a thin publisher, and who imports at a crowded site |
| [whose-queue.md](whose-queue.md) | Telling a node's own full link from somebody else's, history on long paths, and a budget for reports |
| [datagram.md](datagram.md) | One datagram transport: who shares out a downlink, how links are measured, and how history stays fair |
| [reordering.md](reordering.md) | Why real machines were slower than the simulator: reordered datagrams were taken for lost |
| [host.md](host.md) | The libp2p host against our own connections; DCUtR and AutoNAT against our own; `x/net` against the raw socket |
| [transport.md](transport.md) | The first layer, without a libp2p host; QUIC or TCP; paths that lose packets. **Partly replaced** by [host](host.md) |
| **The first relay, its transports, and attacks** | |
| [relay-design.md](relay-design.md) | Why a block spreads as coded stripes along standing subscriptions. **Replaced** by [relay-stream](relay-stream.md) |
| [relay-tuning.md](relay-tuning.md) | What the relay's constants decide, and what they do not. **Replaced** by [relay-stream](relay-stream.md) |
| [relay-uplink.md](relay-uplink.md) | How a node learns how much it can send. **Replaced** by [relay-stream](relay-stream.md) |
| [relay-downlink.md](relay-downlink.md) | How twenty parents avoid overrunning one thin link. **Replaced** by [relay-stream](relay-stream.md) |
| [relay-diff-first.md](relay-diff-first.md) | Why any of the diff early is worth 20 ms, and all of it early is worth nothing. **Replaced** by [relay-stream](relay-stream.md) |
| [relay-publisher.md](relay-publisher.md) | What the sequencer's node sends first, and when it sends more. **Replaced** by [relay-stream](relay-stream.md) |
| [relay-rumours.md](relay-rumours.md) | Why whole runs were slow under attack: routes to stripes that did not exist. **Replaced** by [relay-stream](relay-stream.md) |
| [relay-attacks.md](relay-attacks.md) | What adversaries that adapt did to the relay of segments, and the rules that answer them |
| [lying-to-the-relay.md](lying-to-the-relay.md) | False depths, queues and publishers against the one relay, and eight real nodes under faults: what held honest nodes back |
| [relay-under-attack.md](relay-under-attack.md) | Why only delivered chunks, and never claims, earn a peer standing. **Replaced** by [relay-stream](relay-stream.md) |
| [chunks-in-datagrams.md](chunks-in-datagrams.md) | Chunks in datagrams of their own: less lag and less CPU, without flooding thin links. **Replaced** by [datagram](datagram.md) |
| [history-in-datagrams.md](history-in-datagrams.md) | Filling a long path that loses packets, on any kernel, without taking what is others'. **Replaced** by [datagram](datagram.md) |
| **Peers** | |
| [peers.md](peers.md) | Finding peers, and keeping honest ones among Sybils |
| [scarce-listeners.md](scarce-listeners.md) | When nearly everyone is behind NAT: more slots, and less fighting for them |
| [hole-punching.md](hole-punching.md) | Joining nodes behind NAT to each other, and what an introducer can gain |
| [judging-transports.md](judging-transports.md) | When a peer moves between QUIC and TCP, and how a full link is told from a policed one |
| [crawling.md](crawling.md) | Counting a network without taking a slot, and what liars can make that cost |
| [handshake-storms.md](handshake-storms.md) | When every node dials one thin publisher |
| [audit.md](audit.md) | A second check from outside: what it found, and why there is now only one |
| [breaking-freshness-and-groups.md](breaking-freshness-and-groups.md) | What the outside check found in proofs, the head record, groups and forwarding, and where it was itself wrong |
| [attack-catalogue.md](attack-catalogue.md) | Every attack that was considered, what it still gains, and the measured costs |
| [attack-review.md](attack-review.md) | What reading the code as an attacker found, and what is not fixed |
| [review-of-changed-tests.md](review-of-changed-tests.md) | A model's check that the tests and judges which changed after the release are as strict |
| [shared-limits.md](shared-limits.md) | Places for handshakes and memory for windows, which a few peers could take from all |
| [peer-costs.md](peer-costs.md) | Charging peers for memory and time; a missed key rotation; keeping the only honest peer |
| [one-search.md](one-search.md) | One search for an honest peer, on a clock that liars cannot stop |
| [memory-for-answers.md](memory-for-answers.md) | One queue for unfinished answers, and why memory for answers cannot simply be reserved |
| [defences.md](defences.md) | Taking each defence out, to see whether a test fails |
| **Catching up** | |
| [download.md](download.md) | Whom to ask for what, when peers may be slow, silent or lying |
| [congestion-collapse.md](congestion-collapse.md) | Fetching over a link that is thin, shared or misjudged, and when to stop following the tip |
| [left-behind.md](left-behind.md) | Sites behind a bottleneck, and networks that fall behind as a whole |
| [drift.md](drift.md) | When following keeps a node behind, and which worlds still break promise 5. **Replaced** by [following](following.md) |
| [thin-links.md](thin-links.md) | Staying at the tip on one and a half times the chain's rate |
| [catch-up.md](catch-up.md) | One node from genesis at a gigabit, and what held it back |
| [returning-without-waits.md](returning-without-waits.md) | Where a return's seconds go; restarting a download in place; fetching beside the wait and beside headers; a snapshot's CPU |
| [joining-at-scale.md](joining-at-scale.md) | Joining and restarting with the tree of 300 GB, and how to measure that without such a disk |
| [history-compression.md](history-compression.md) | Compressed answers, and how far a peer may make them expand |
| [reorg.md](reorg.md) | Where a deep reorg's seconds go |
| [herd.md](herd.md) | How 200 nodes that catch up at once feed each other |
| [moving-the-head.md](moving-the-head.md) | Knowing which of nine million headers are final, and one owner for the head |
| [freshness.md](freshness.md) | How nonces reach the signer and proofs come back, what that costs, and what liars can do to it |
| [health.md](health.md) | Why a node's own delays do not end a refusal, how every unready node gets a finding, and what clocks and retired keys can do to staleness |
| [naming-the-slow-step.md](naming-the-slow-step.md) | How a late node tells which step holds it up, and when it blames a quota, busy cores or a balancer |
| [checking-every-promise.md](checking-every-promise.md) | How every promise was checked after the last change, what the storm could not see, and one bug |
| [trial-of-finality.md](trial-of-finality.md) | What a tester found with real watchers under faults, and a verdict on each promise |
| [trial-of-health.md](trial-of-health.md) | What a tester found in readiness, staleness, rotations and mistaken genesis files, and what held |
| [trial-of-joining.md](trial-of-joining.md) | What a tester found in the page log and in joins under power cuts, and how long an aged tree takes to open |
| [trial-of-returning.md](trial-of-returning.md) | Early, unlinked and restarted downloads under faults, and what holds up a return from the peak |
| [trial-of-signers.md](trial-of-signers.md) | What a tester found in settling, overruling, restoring and upgrading, and whether the signers' changed tests are as strict |
| [trial-of-the-signers-records.md](trial-of-the-signers-records.md) | What a tester found in changes of key amid faults, in the lone signer and in the return of the lead |
| [trial-of-one-node.md](trial-of-one-node.md) | A rise in CPU that did not repeat, and how much of a query's p99 was the caller's |
| [trial-of-state.md](trial-of-state.md) | What a tester found in patches at the head and in the replacement of a state, and what held |
| [trial-of-state-upkeep.md](trial-of-state-upkeep.md) | What a tester found in upkeep beside blocks, runs and the rested sweep, and what held |
| [trial-of-subscribers.md](trial-of-subscribers.md) | What a tester found in undos and in queries that wait for the disk, and why queries are slow after a restart |
| [trial-of-memory-and-the-record.md](trial-of-memory-and-the-record.md) | What a tester found when real nodes share memory with a growing neighbour, and when the head record is cut or harmed |
| [trial-of-the-rules-record.md](trial-of-the-rules-record.md) | What a tester found with rival records, retired keys and revocations under load, and what held |
| [trial-of-far-leaders-and-stolen-keys.md](trial-of-far-leaders-and-stolen-keys.md) | Why a standby may commit first, what a tester found with a stolen key, and why a near leader adds lag |
| [second-trial-of-stolen-keys.md](second-trial-of-stolen-keys.md) | What a second tester found in those fixes, with a real watcher and the shipped signer |
| [trial-of-the-checks.md](trial-of-the-checks.md) | What a tester found in the CI's runner and the judges, and why the simulated stalls drew other chances |
| [liveness.md](liveness.md) | When a node refuses queries, and why blocks alone do not say how far behind it is |
| **Disk** | |
| [block-store.md](block-store.md) | Why blocks are in a log and not a database |
| [void-signatures.md](void-signatures.md) | Final headers that a stolen key has signed again: why they are hidden and not guarded or deleted |
| [head-record.md](head-record.md) | Why a start ends on a proof, and what the disk records in place of guessing the former head |
| [the-save.md](the-save.md) | Where a save waits, and why commits go on beside pruning |
| [damaged-files.md](damaged-files.md) | Lost, stale and misplaced files in the block store: what to trust, how to repair, and what it costs |
| [coming-back.md](coming-back.md) | History by bytes, a skip that races the blocks in place of a long wait, and how fast old blocks come from slices |
| [trial-of-coming-back.md](trial-of-coming-back.md) | What a tester found in skips, extra blocks and slow state files, and what the window of unsaved downloads costs |
| [returning-nodes.md](returning-nodes.md) | Skipping ahead when peers have pruned the next block, and two ways in which saved work went backwards. **Partly replaced** by [coming-back](coming-back.md) |
| [state-storage.md](state-storage.md) | A state that checks every root at batch speed. **Replaced** by [swept-state](swept-state.md) |
| [state-integrity.md](state-integrity.md) | Never a wrong value from a damaged file, and bounds for the worst legal chain |
| [state-salvage.md](state-salvage.md) | Keeping what is sound of a damaged state, and fetching only the rest. **Partly replaced** by [one-repair](one-repair.md) |
| [derived-finality.md](derived-finality.md) | Saving what each final header and each halt rests on, so that other terms take nothing back |
| [one-repair.md](one-repair.md) | One way to repair the swept store, and taking a snapshot with one pass of hashing |
| [paths-of-recovery.md](paths-of-recovery.md) | Recovery as five paths and one search, the matrix that tests it, and why it did not shrink |
| [patching-at-the-head.md](patching-at-the-head.md) | Replacing a bad sector from a peer while the node stays live, and why any block's keys will do |
| [cheaper-packets.md](cheaper-packets.md) | What a block costs outside the state, and why the node does not use Go's timers |
| [one-reader.md](one-reader.md) | One goroutine for the sockets and the timers, what a block and a query still cost, and a cure for queries that lost |
| [cpu-outside-the-state.md](cpu-outside-the-state.md) | Why the CPU of a block could not be halved, and which hand-overs wait on withheld cores |
| [withheld-cores.md](withheld-cores.md) | Where a node waits when a hypervisor takes its cores in slices, and what helped |
| [stalled-threads.md](stalled-threads.md) | How a block gets through the state without waiting for any one thread |
| [default-memory.md](default-memory.md) | How the budget follows the state, and how nodes share a machine without knowing of each other |
| [one-node.md](one-node.md) | What a block and a query cost one node, and why waking threads was most of it |
| [cold-state.md](cold-state.md) | Halving the reads at the tip of a state nineteen times its memory, and what that costs in writing |
| [block-in-parts.md](block-in-parts.md) | Applying most of a block while the rest arrives, and queries that need not wait |
| [checked-finality.md](checked-finality.md) | Refusing a mistaken certificate, verifying finality in clients, and resuming without `finalized`. **Partly replaced** by [settled-finality](settled-finality.md) |
| [backlog.md](backlog.md) | The 900 blocks above finality as one window, with undo for each |
| [swept-state.md](swept-state.md) | The state's store: its design, what each change gained, a cost model, and what the switch changed |
| [state-checkpoints.md](state-checkpoints.md) | Restarting a large state on a busy chain, with checkpoints as deltas |
| [state-migration.md](state-migration.md) | Converting the first release's state with no peer and no blocks, and deleting its store |
| [cheaper-state.md](cheaper-state.md) | Direct writes, patches for reorgs, a state that outgrows its memory, and the cost model from three sizes |
| [keeping-the-disk-busy.md](keeping-the-disk-busy.md) | The sweep beside the lock, upkeep between blocks, quicker backlogs, and what still stands between a cold block and its bound |
| [every-row-of-one-node.md](every-row-of-one-node.md) | Every run behind the results for one node and for catching up, and why a backlog is at its disk's bound |
| [patched-pages.md](patched-pages.md) | Patches in place of copied pages, a bounded heap, the peak with 18,000 unfinal blocks, and why CPU hardly fell |
| [trial-of-patched-pages.md](trial-of-patched-pages.md) | Thousands of blocks against the release's roots and proofs, and why the tip of a large state makes no patches |
| [breaking-derived-finality.md](breaking-derived-finality.md) | An independent attempt to break finality under changed terms, the folded tree and replies in pieces |
| [breaking-the-swept-state.md](breaking-the-swept-state.md) | An independent attempt to break the new store, its repair and its migration on real processes |
| [spilled-replay.md](spilled-replay.md) | Replaying a state that is fifty times its memory |
| **The outside** | |
| [rpc.md](rpc.md) | Our own JSON-RPC envelope, and a way in for blocks that skips JSON |
| [callers.md](callers.md) | Charging callers for the time that they take, and why wall time misled us |
| [reserving-memory.md](reserving-memory.md) | Replies that hold no memory, and one reservation for the rest, in place of granting and evicting |
| [changes.md](changes.md) | A stream of changes that subscribers pull, with undo and resuming |
| [lagging-subscribers.md](lagging-subscribers.md) | Serving subscribers by block, and undos from the state's history |
| [cold-queries.md](cold-queries.md) | Lending a worker while a query waits for the disk, and what a cold query costs |
| [moving-a-chain.md](moving-a-chain.md) | A genesis at any height, state files, and scans that outlast finality |
| [transactions.md](transactions.md) | Passing transactions on to the sequencer |
| [fleet.md](fleet.md) | Nodes behind a balancer: whom a call is from, refusals that can be retried, and too many connections |
| [changing-addresses.md](changing-addresses.md) | Why every third change of a NAT's port stalled a node |
| [following-at-speed.md](following-at-speed.md) | Checking an execution client within each read, and having a new one sync from its peers |
| [operators.md](operators.md) | Telling an operator what is wrong |
| [ethereum.md](ethereum.md) | go-ethereum as the engine of a chain on Tessel, and what its tracing hook does not say |
| [time-left.md](time-left.md) | How long a catch-up has left, and why the estimate is a rough one |
| [browser-verifier.md](browser-verifier.md) | Verifying reads in a browser, and why npm's ICS-23 library cannot |
| [execution-clients.md](execution-clients.md) | Feeding a stock geth through the Engine API, and what killing it showed |
| [a-signer-to-deploy.md](a-signer-to-deploy.md) | Having a stock geth build a group's blocks, and a storm of wallets on the shipped programs |
| [trial-of-the-ethereum-chain.md](trial-of-the-ethereum-chain.md) | What a tester found in the EVM signer, its guide and its storm, and what held |
| [removed-transactions.md](removed-transactions.md) | Why followers keep no transaction, and how signers offer removed ones again |
| [trial-of-wallets.md](trial-of-wallets.md) | Wallets against real signers under reorgs, kills and full disks, and five ways to lose a payment |
| [trial-of-upgrades.md](trial-of-upgrades.md) | The releases' own files, programs and networks on the new code, under load and through power cuts |
| [trial-of-operators-networks.md](trial-of-operators-networks.md) | Moves between transports with latency, wrong diagnoses, the upload cap under a herd, and the crawler |
| [second-client.md](second-client.md) | What writing a client from the specification alone found |
| **The code** | |
| [structure.md](structure.md) | Splitting the stages, and showing that nothing else changed |
| [smaller-manual.md](smaller-manual.md) | The manual's size, what was cut from it, and where that is now |
| [trial-of-the-manual.md](trial-of-the-manual.md) | A new reader follows every guide: what failed, what the cuts had lost, and what was not run |
| [stage-interface.md](stage-interface.md) | Driving every stage through one interface |
| [folded-headers.md](folded-headers.md) | One fork choice for all unfinalized headers, in bounded memory |
| **Instruments** | |
| [simulator.md](simulator.md) | A simulator that is fast enough to design with |
| [worlds.md](worlds.md) | Random networks, scored against what their links allow; and failures that the lab had hidden |
| [measuring-again.md](measuring-again.md) | Every simulated figure on the present relay: what the runs cost, GossipSub by degree, the misses beside the release, and fresh worlds |
| [judging-worlds.md](judging-worlds.md) | A stricter judge of random worlds, and how the release and the new relay fare under it |
| [quick-ci.md](quick-ci.md) | Running the whole CI side by side, and what bounds its time |
| [choosing-what-ci-runs.md](choosing-what-ci-runs.md) | Checking one change in three minutes, where the race detector is spent, and a calm whole run |
| [real-processes.md](real-processes.md) | Wide-area links and power cuts for real processes |
| [many-machines.md](many-machines.md) | The peak, a failover and the reorgs on 100 to 4,000 real nodes, with every run |
| [where-the-time-goes.md](where-the-time-goes.md) | The lag at full size, by step, beside its limit, and why the last nodes are last |
| [whole-job.md](whole-job.md) | How much of the peak, with a real group and a cold node, one machine holds, and why that node misses |
| [proof-on-many-machines.md](proof-on-many-machines.md) | The shipped program under a silent leader, the peak beside the release, and the three failures on 1,000 nodes |
| [tail-on-rented-machines.md](tail-on-rented-machines.md) | Where the time goes on 100 machines that lose CPU, before and after the work on that tail |
| [swarm.md](swarm.md) | Thousands of small random scenarios, and the bugs that they found |
| **Kinds of bug, removed** | |
| [group-membership.md](group-membership.md) | Keeping a majority one of the whole group while its members change |
| [runbooks-under-faults.md](runbooks-under-faults.md) | The group's procedures, followed with faults at their steps |
| [settled-finality.md](settled-finality.md) | A watcher has the signers settle a block before it signs, and no node counts its peers |
| [adopting-blocks.md](adopting-blocks.md) | Signers settle only what their journal has signed, or an operator has adopted |
| [trial-of-adopting.md](trial-of-adopting.md) | What a tester found in that rule, with thieves, restores and upgrades |
| [fitness-to-lead.md](fitness-to-lead.md) | A member keeps the lead only while it shows that it can build |
| [emptying-a-state.md](emptying-a-state.md) | One place emptied a state, and only on a named proof. **Replaced** by [replacing-a-state](replacing-a-state.md) |
| [replacing-a-state.md](replacing-a-state.md) | No state is deleted before its replacement's root is checked |
| [fetching-beside-a-kept-state.md](fetching-beside-a-kept-state.md) | A state that has lost its history stays until another has been checked |
| [five-stalls-and-a-crowded-site.md](five-stalls-and-a-crowded-site.md) | The causes of five stalls, and fixes that broke another case |
| [last-check.md](last-check.md) | A record of clients' calls under faults, judged against every promise after the last fix |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | Tip lag, catch-up and failover beside `3a3940b7` |
| [limits-against-promises.md](limits-against-promises.md) | Which of the stated limits the promises allow, and which are bugs |
| [restored-tests.md](restored-tests.md) | What became of the tests that had been weakened, and of the pages that disagreed |
| [trial-of-the-judges.md](trial-of-the-judges.md) | How far the judges excuse a long refusal or an old date, and what a slow disk does to them |
| [trial-of-recovery.md](trial-of-recovery.md) | Faults amid repairs on real nodes, what the matrix missed, and tests for three rules |
| [trials-of-the-rules.md](trials-of-the-rules.md) | Independent trials of the release and of the fixes from B5000: what held, what was not tried, and the leads |
| [hung-start.md](hung-start.md) | A try at the start that hung: 1,700 power cuts did not repeat it |
| [trial-of-the-fixes.md](trial-of-the-fixes.md) | A second reading of the testers' fixes and changed tests, and the doubts that are left |
| [bounds-on-open-stalls.md](bounds-on-open-stalls.md) | How far each simulated scenario that may fail is allowed to |
| [review-of-tests-since-3a3940b7.md](review-of-tests-since-3a3940b7.md) | Whether each test that changed with the fixes is as strict as before |
| [review-of-later-judges.md](review-of-later-judges.md) | A model's check of the storms' judges and the matrix's bounds, which testers had changed |

## Bugs

[bugs/](bugs/README.md) has a page for each bug. [open.md](open.md) lists those that are left, with the limits and the missed goals. [fates.md](fates.md) says what became of each report at `3a3940b7`.
Later work on speed, which ended at `0f20fbfe`, failed CI and is not in this history. None of its fixes could be recovered.

## Older words

Some pages, and some names in the code, use words that the manual has since replaced.

| Here | In the manual |
|---|---|
| floor, former head | high-water mark |
| trunk; remains | the unfinalized chain, where it is folded; a quarantined state |
| appointment, seat | reservation, temporary slot |
| clump | a burst of blocks |
| spray, detour; governor | the datagram transport; its congestion controller |
| source (of blocks), ledger | publisher, chain |
| lane | stream |
| scout, audition, caller (a peer) | feeler, trial, inbound peer |
| ration, allowance, patience | rate limit, budget or target delay, timeout |
| footing, mend, tidy | recovery point, repair, compaction |
| landmark, era (of a log), crew | undo index, epoch, worker pool |
