# What became of each known way to fail

At `3a3940b7`, a reading of the journal, the manual and the marks on tests gave a list of 110 ways in which Tessel fails, or may. Most had no page and no failing test.
This page says what became of each. The K numbers are that list's. "(rest)" marks a case that the page of a fixed bug leaves over. Bugs that were already in [the table of open bugs](open.md#open-bugs) are left out.

A fate is one of four things: a link to the bug's page; *allowed*, with the words of [the promises](../lab/outside/PROMISES.md) that allow it; *not reproduced*, with what was tried; or *not yet tried*.
Neither of the last two means that the fault is gone.

| Id | What | Fate |
|---|---|---|
| `K9` | A lone signer signs rivals if its journal is new or old, or another signer has run | Allowed by P68: it signs no rival "as long as no other has run and its journal is current" |
| `K10` | With `--allow-stale-start`, an older directory answers below its former head | Allowed by P15: an old disk, with that flag, "answers only as stale". P72 binds only "a surviving record" |
| `K11` | With no current copy of the head record, a certificate or a halt is forgotten | Allowed by P72: "If no current copy survives, only the signer's finality is promised" |
| `K12` | While a heavier chain is withheld, a node answers from a branch that the others have left | Allowed by P25: "That refusal lapses after 10 s without verified block data" |
| `K13` | A server can show a verifier an older final block. `client.Follower` verifies nothing. `snapshot build` accepts a list that was cut at the end of a line | Allowed. P62 promises only "what follows from a signed header", P63 names no lying server, and P94 gives "the root of exactly the pairs that it has read". An age without any limit was [B1201](bugs/B1201-verifier-takes-any-age.md) |
| `K15` | A forced certificate for a hash that is no block ends the chain | Allowed by P37, "A certificate binds before its block is held", and by P38, under which a conflict halts a node. P89 guards only "Without `force`" |
| `K16` | A group of three stops if one member is gone and another restarts | [B1014](bugs/B1014-restart-while-one-is-gone.md) |
| `K19` | A node without a checkpoint is stuck if nobody has its next block. One that restarts amid a skip begins its wait again | Allowed by P41, which needs "one honest peer that holds the data", and by P7: "Without `--checkpoint` the base is block 0". P43 does not say that its 30 s outlast a restart |
| `K23` | While the chain is stopped, no node that starts answers | Allowed by P24: "After a start, on any disk, a node is `syncing` until it has a proof" |
| `K24` | Among over 128 fragments that could win, a fold drops the tip that should | [B1260](bugs/B1260-fold-drops-the-winner.md) |
| `K25` | The repair of a large state may never end, since a salvage is not resumed and lost parts are fetched one by one | Not reproduced. On real processes a repair of 20,000 parts in 600 MB ended with every key right, through a kill, and took 58 s of CPU after the restart (one run). It began at 0.3 MB/s and ended at 2, since each chunk goes through the whole list of parts. So a million parts would take hours, and P13 sets no time. A restart before the first part has come repeats the salvage, which costs only time. No state of full size was tried |
| `K26` | The disk fills while finality stalls | Allowed by P17: a node keeps "its finalized block and all above it". P11 says how it stops on a full disk |
| `K27` | No budget counts quic-go's tables, the peers' reserves, segments or a catch-up's window | [B1760](bugs/B1760-siege-passes-the-memory-bound.md), partly open |
| `K29` | A valid block can make a node read gigabytes. Entries whose paths share 64 bits may not fit a snapshot's chunk | The reads are allowed: P16 bounds "buckets" and "memory", and not time. The chunk is not yet tried, since finding such keys takes about 2^64 hashes |
| `K30` | Handshakes from new hosts have no limit on processor time, and about 46,000 addresses that stall them keep new inbound peers out | [B1272](bugs/B1272-one-subnet-stalls-all-handshakes.md) for the stalled handshakes. Processor time is allowed by P54, which forbids only what is "beyond the threat model's bounds", and that sets none here |
| `K31` | Any caller can keep a scan going for a day, which holds 75 GB | Allowed by P96: a scan "outlasts finality and pruning for as long as its caller asks", while the node has 1 GiB of disk free |
| `K32` | Any peer can replay old certificates onto a node's disk | Allowed by P54, which forbids only what is "beyond the threat model's bounds". That states 160 bytes for each height |
| `K33` | One cheap call can read the whole state or the whole index | [B1263](bugs/B1263-one-proof-reads-the-state.md), fixed; [B1422](bugs/B1422-unknown-hash-reads-the-index.md), fixed |
| `K34` | Sybils that turn during a reorg of 20 blocks hold nodes back for up to 23.5 s | Not reproduced at a small size. `betrayal-in-reorg` with a short warm-up recovered in 7.6 s on 120 simulated nodes and 7.7 s on 300, against its limit of 10. It was seen on 1,000, which is not yet tried again |
| `K35` | An honest peer is refused if it shares an IP address with a liar. Whoever sees a connection's packets can end it. With few descriptors, callers keep TCP peers out | [B1261](bugs/B1261-liar-at-the-same-address.md) for the shared address, and [B1575](bugs/B1575-few-addresses-take-every-socket.md) for the descriptors. Copies of packets need someone on the path, and P55 speaks of peers and callers. The node takes them for changes of port, after which it bans nobody and the peer dials again (`p2p.TestANATMayChangeItsPortAnyNumberOfTimes`). The copying itself was not run |
| `K36` | An attacker with many subnets, or over 70% of the nodes, keeps nodes seconds behind | Not reproduced. Among 180 Sybils, 20 simulated nodes with blocks of 50 KB were at most 1.6 s behind, on one seed. Full blocks, thousands of nodes and rented subnets are not yet tried |
| `K37` | Nodes behind NAT are easier to starve | Not reproduced. `sybil-nat` on 100 simulated nodes met its limits on one seed, with a longest eclipse of 2.1 s. Hostile introducers and spent dial-backs are not yet tried |
| `K38` | 512 connections keep a group's members from dialling each other. Their datagrams can be replayed. A removed member keeps the key | [B1265](bugs/B1265-strangers-fill-a-members-port.md) for the connections. [B1341](bugs/B1341-replayed-datagrams.md) for the datagrams. Both are fixed. A hostile holder of the key is allowed by P90, whose members "do not lie" |
| `K39` | Any peer can drain the uplink of the sequencer's node | Allowed by P54, which forbids only what is "beyond the threat model's bounds". That grants an attacker "All its spare upload, about 50 copies" |
| `K40` | Crowds of callers get honest calls refused | [B1273](bugs/B1273-caller-amid-a-crowd-is-refused.md) for the unread answers, and [B1577](bugs/B1577-crowd-takes-the-rate-of-transactions.md) for the rate of transactions. An untrusted proxy is one caller by P92: "only a `--trusted-proxy` can say who the caller is". To believe any other would let each caller choose its address |
| `K41` | Liars and invalid headers delay proofs of freshness | Among Sybils it is allowed by P88: the 24 s that were seen are within its "30 s among Sybils". The wait of 5 s a hop was not reproduced. Beside a heavier invalid branch, a simulated node four hops from the signer was live 0.7 to 2.7 s after its start, on three seeds |
| `K42` | Several lies to the relay have no defence | [B1730](bugs/B1730-cost-of-whole-segments.md) fixes the cost of whole segments. [B1740](bugs/B1740-lies-to-a-publisher.md) fixes the clearing of a root's record by reconnecting, and the blaming of an honest root by inbound peers, if the publisher has eight dialled ones that follow. The other lies, which that page lists, are unchanged and not yet tried |
| `K43` | `--rpc` and `--submit` have no TLS or authentication, and whoever calls from a trusted proxy's address can pose as any caller | Allowed. No promise offers either. P57 says only "Nothing unsigned can be submitted", and P92 that "a `--trusted-proxy` can say who the caller is" |
| `K46` | A whole region takes itself for a shared link, and falls behind | Not reproduced. In `stalls/06-false-site` with 256 blocks, no node was over 0.4 s behind in the last minute. In `thin/bursts` on seed 2 the worst was 6.5 s behind, which is [B40](bugs/B40-runs-of-large-blocks.md). Each was simulated once |
| `K47` | A thin publisher is swamped, and may never recover | [B1270](bugs/B1270-thin-publisher.md) for the lag. A publisher that never recovers was not reproduced on its three seeds. World 7358 was not run again |
| `K48` | A returning herd of real nodes did not catch up while the chain ran | Not reproduced. 80 simulated nodes were all at the tip a minute after they returned, on one seed. In one run of `narrow.py`'s `herd` with 24 real nodes on three saturated cores, half were at the tip by 77 s and all by 160 s, and from 165 s none was over 2 s behind. 80 real nodes were not run again |
| `K49` | Catching up can sink to a few KB a second, and a node whose every path is thin falls behind | [B1274](bugs/B1274-jitter-stops-a-catch-up.md) for jitter, and [B1268](bugs/B1268-every-path-thin.md) for the thin paths. [B1701](bugs/B1701-history-yields-to-its-sender.md) for a queue at the sender |
| `K50` | A node on 1.5 times the chain's rate is 5 to 15 s behind in its first minute, and again when it leaves the relay | [B1271](bugs/B1271-link-falls-to-the-least.md) for a link that narrows. Nodes that started on 1.55 times the rate reached the tip within 24 s and stayed there, on three simulated seeds |
| `K51` | Peers that drip or lie keep nodes seconds behind | Not reproduced (simulated). In `stalls/narrow-path-sybils-at-the-node` with 110 blocks, the node was within 0.6 s in the last minute on three seeds. Nodes without UDP, on full blocks from far peers, were 6 to 19 s behind among twelve drippers, but 8 to 13 s without them, which is [B41](bugs/B41-no-udp.md) |
| `K52` | Punched peers are lost for good, and a node that was once dialled never punches again | [B1262](bugs/B1262-once-dialled-never-punches.md) for the second. The first was not reproduced: a simulated node of 13 that was cut off from all but those behind NAT stayed at the tip, on three seeds |
| `K53` | A small node refuses queries when finality moves through folded headers | [B1233](bugs/B1233-refusal-when-finality-jumps.md), fixed. For a lost header, P12 says "The node may refuse" |
| `K54` | `heads` ends at a very deep reorg, and `changes` without `finalized` ends in place of an `undo` | Allowed. Under P31 a subscriber to `heads` "never misses one without being told", and it is told. Under P32 a final block is never undone after a subscriber resumes, "with or without naming that block", so the node cannot send that `undo` |
| `K55` | Damage can go unreported for a week | Allowed: P13 says that damage "is reported", and sets no time. P12 holds meanwhile. Swapped files of the state are [B1421](bugs/B1421-swapped-files-of-the-state.md) |
| `K57` | A node bans an honest peer for a header of a later version. A lean node of `d759740e` may lag among upgraded peers | [B1574](bugs/B1574-ban-for-a-later-version.md) for the ban, and [B1578](bugs/B1578-old-lean-node-lags-among-upgraded-peers.md) for the lean node |
| `K58` | A new leader can sign a rival of a published segment | Allowed by P5: "Lost, replayed or contradictory segments cost only time" |
| `K61` | Two nodes took 429 and 456 MiB where the run gave 429 | Allowed by P50, which held: "within `--memory` + 256 MiB". That run had no cgroup, and so a budget of 286 MiB. In a container of 429 a node takes 173, and limits its heap to 343 ([B967](bugs/B967-small-containers.md), which has the figures under crowds). Given those two, four real nodes on full blocks and a small state peaked at 164 MiB. No enforced limit was tried |
| `K62` | `saved.headers` fell once in a thousand restarts | Allowed by P9 where it was reproduced: saved heights fall "when a reorg or damage removes those blocks". `stages.TestNoSavedHeightFallsInARestartOnAChainWithoutForks` holds the other case |
| `K63` | A restarted node asks twice within 50 ms for the same headers | Allowed by P10, which says only "Saved data is never requested again". They were unsaved |
| `K64` | A node cut 198 large replies short, each visibly | Traced, with a build that printed each cause. In 70 s of `pieces`, readers saw 44 cuts. The node closed 35 slow connections whose memory others needed, and broke off 10 replies whose state it no longer had, amid 25 reorgs. The manual gives both. No cut reply looked whole, and no answer was wrong |
| `K65` | Descriptors rose from 40 to 49 in an hour, and three ended connections stayed held | Not reproduced: `p2p.TestNothingKeepsAConnectionThatHasEnded` passed three times. The soak is not yet tried again |
| `K67` | With three neighbours, blocks often arrive seconds late | Not reproduced. Four simulated nodes with full blocks were within 0.3 s, on three seeds. Four real nodes on 100 Mbit/s were at worst 0.2 s behind in the last minute of one run of 150 s. `onenode`, whose neighbours are its own, and the slow query beside too many subscribers were not run again |
| `K68` | A liar's true but old first chunk seemed to delay a new node by 29 to 46 s | [B1380](bugs/B1380-snapshot-waits-for-a-pruned-block.md). A liar that stays, and claims the blocks, still costs the 30 s that P43 allows |
| `K69` | A crowd that never reads may delay a later caller on a starved machine | Allowed by P84: such a crowd "only delays the others" |
| `K70` | A node without UDP on lossy paths left the relay, and then fetched more slowly than the chain | Not reproduced. Four simulated nodes without UDP, with 3% loss each way and blocks of 250 KB, were within 0.6 s in the last minute, on three seeds. World 9004 was not run again |
| `K71` | Blocks that a node skipped are never judged | Allowed by P7: "The base's root and the blocks that were skipped rest on finality" |
| `K72` | A new node waits for a base whose payload no peer has | Allowed by P41, "To hold a state includes its block's payload", and by P7, under which it waits and says which checkpoint would release it |
| `K74` | A crowd at a node's only honest peer keeps it from the tip | [B1267](bugs/B1267-crowd-at-the-only-peer.md) |
| `K75` | A node with a cold state on a virtual disk cannot keep up with the peak | Not tried again, as it needs 17 GB of state on a virtual disk. The peak is twenty times the chain's rate. A disk that is too slow for the chain is [B1325](bugs/B1325-real-costs.md) |
| `K76`, second half | A node that is past its checkpoint can wait up to 64 minutes before it skips | [B2021](bugs/B2021-wait-before-a-skip.md), since fixed. P43's 30 s are for a node "whose head is below its checkpoint". Above it, P82 says only that it "may skip ahead" |
| `B04` (rest) | `tessel db unwind` can drop a certificate for a block that the node does not hold, or has found invalid | Not reproduced. `offline.TestAnUnwindKeepsACertificateWhoseBlockIsNotHeld` passes. With a certified block that was invalid, two unwinds below it were refused, and one to its height kept the certificate and the halt |
| `B36` (rest) | A program that imports `node` shows its command line at `/debug/vars`, if it serves Go's default mux | Allowed: no promise covers an embedder's own server. P56 names only "The `--rpc` and `--metrics` ports" |
| `B101` (rest) | No one genesis file serves a verifying client on both sides of a key rotation | Allowed by P62, which promises that a verifier will "accept only" what is proved, and not that it never refuses. A pin that missed the rotation drops the signer's node, which then reports `settling`. So a lone signer stops, with an error that names the genesis file, and loses no block (`TestALoneSignerLosesNoBlockThatItsPinRefusesUntilItIsUpdated`) |
| `B160` (rest) | Turns may find the blocks of a withheld chain only by chance | Not shown. With 20 liars and 100 lost branches such a peer supplies its blocks in 31 s, on three simulated seeds: `fetch.TestLostBranchesDoNotWasteTheTurnsOfAnHonestPeerWhoseBestHeaderIsWithheld`. Earlier attempts are in [B160](bugs/B160-stolen-turns.md) |
| `B265` (rest) | TCP links of 16 to 32 kbit/s lose connections, or never get a block | With one peer, 24 simulated runs of 24 on those links ended at the tip. Not tried again on real processes. With 12 kbit/s, or many peers, it is [B380](bugs/B380-upkeep-on-a-slow-downlink.md) |
| `B372` (rest) | `db check` named sound blocks as damaged, just after a repair in which the index was lost too | Reproduced on real processes. The blocks had lost the records that mark them final, which is damage, and `--repair` mends it (P19). The check now says so |
| `B403` (rest) | A slow disk can keep a snapshot from ever beginning | [B1269](bugs/B1269-slow-disk-never-begins-a-snapshot.md), fixed |
| `B521` (rest) | Slow peers that give credit in large steps are dropped | [B1266](bugs/B1266-credit-in-large-steps.md). A reader that sends nothing for 30 s, and whose kernel takes under 4 KiB in that time, is dropped for silence, as [the protocol](../docs/protocol/README.md) says, and not for its pace. On the wire it is the same as a frozen program, so no rule can keep the one and drop the other |
| `B561` (rest) | A follower on a slow link had no event after 90 s | Not reproduced in [91 more runs](bugs/B561-long-list-that-fails-otherwise.md), and not traced. That follower had not failed, and had missed and repeated no block, which is what P63 promises |
| `B583` (rest) | A node that has skipped refuses the lowest block above its gap | Allowed by P1, under which no block "that breaks a rule of validity" is served: this one cannot be checked without its parent's header. A lasting refusal was not reproduced. In the stages' harness, with `--history` of 25, 40 and 60, every kept block was served once a peer had the headers |
| `B851` (rest) | A live node did not move to an old branch that had won again, for want of one damaged body | Not reproduced. In the stages' harness, each of the ten bodies of a lost branch was damaged in turn, with and without a restart. The node moved back to that branch in all 20 runs |
| `B942` (rest) | Certificates for blocks that nobody has make a node rest its honest peer | [B1264](bugs/B1264-early-certificates-rest-a-peer.md) |
| `B996` (rest) | A thin publisher may drop honest roots | Reproduced once, and not changed ([B996](bugs/B996-roots-that-pass-nothing-on.md)). An honest root was convicted on seed 5 of `stalls/12-tiny-blocks`, which still passed, and none in 124 random worlds. Those simulations had [trial fixes](five-stalls-and-a-crowded-site.md) that the product lacks; convictions were not counted without them |

## The reports

Testers, all of them models, showed the numbered reports at `3a3940b7`. The K entries here went with them.

| Id | Fate |
|---|---|
| `clients/01` | [B1206](bugs/B1206-refused-scan-fills-the-disk.md), fixed |
| `clients/02` | [B1086](bugs/B1086-nginx-serves-a-syncing-nodes-blocks.md), fixed |
| `clients/03` | [B1092](bugs/B1092-clean-stop-cuts-calls.md), fixed |
| `clients/04` | [B1204](bugs/B1204-honest-nodes-called-liars.md), fixed |
| `clients/05` | [B1231](bugs/B1231-scan-behind-a-balancer.md), fixed |
| `clients/06` | [B1232](bugs/B1232-finality-starves-a-query.md), fixed |
| `clients/07` | [B1234](bugs/B1234-slow-undo-loses-its-fork.md), fixed |
| `clients/08` | [B1167](bugs/B1167-proof-of-the-past-memory.md), fixed |
| `clients/09` | [B1206](bugs/B1206-refused-scan-fills-the-disk.md), fixed |
| `clients/10` | [B1204](bugs/B1204-honest-nodes-called-liars.md), fixed |
| `finality/01` | [B1230](bugs/B1230-stop-hangs-on-a-read.md), fixed |
| `finality/02` | [B1210](bugs/B1210-reorg-during-certify.md) |
| `finality/03` | [B1120](bugs/B1120-old-disk-approves-a-certificate.md), fixed |
| `finality/04` | [B1201](bugs/B1201-verifier-takes-any-age.md), fixed |
| `finality/05` | [B1201](bugs/B1201-verifier-takes-any-age.md), fixed |
| `finality/06` | [B1204](bugs/B1204-honest-nodes-called-liars.md), fixed |
| `finality/07` | [B1202](bugs/B1202-server-writes-on-the-terminal.md), fixed |
| `finality/08` | [B1203](bugs/B1203-one-reply-costs-a-gigabyte.md), fixed |
| `finality/09` | [B1138](bugs/B1138-rule-judges-the-first-block.md), fixed |
| `finality/10` | [B1139](bugs/B1139-node-publishes-what-its-rule-refuses.md), fixed |
| `leads/01` | [B1122](bugs/B1122-retired-key-proves-freshness.md), partly open |
| `leads/02` | [B1163](bugs/B1163-check-calls-a-lost-block-skipped.md), fixed |
| `leads/03` | [B1172](bugs/B1172-refused-start-changes-the-directory.md), fixed |
| `leads/05` | [B1123](bugs/B1123-rival-empties-a-sound-state.md), fixed |
| `leads/06` | [B1056](bugs/B1056-pruning-outruns-a-signers-fetch.md), fixed |
| `leads/07` | [B1124](bugs/B1124-final-block-confirmed-unsaved.md), fixed |
| `leads/08` | [B1052](bugs/B1052-hung-program-keeps-the-lead.md), partly open |
| `leads/10` | [B1042](bugs/B1042-read-error-empties-a-signers-state.md), fixed |
| `leads/11` | [B1041](bugs/B1041-failed-unwind-has-committed.md), fixed |
| `leads/12` | [B1012](bugs/B1012-crash-in-init.md), fixed |
| `leads/13` | [B1134](bugs/B1134-damaged-imported-block-stops-a-start.md), fixed |
| `members/01` | [B1001](bugs/B1001-old-machine-vouches-for-a-backup.md), fixed |
| `members/02` | [B1002](bugs/B1002-removed-member-vouches-for-a-backup.md), fixed |
| `members/03` | [B1003](bugs/B1003-release-publishes-a-rival.md), fixed |
| `members/04` | [B1004](bugs/B1004-release-after-a-cut-transfer.md), fixed |
| `members/05` | [B1005](bugs/B1005-absent-member-refuses-the-new-one.md), fixed |
| `net/01` | [B1208](bugs/B1208-pin-gives-away-a-hidden-node.md), fixed |
| `net/02` | [B1209](bugs/B1209-claims-never-renewed.md), fixed |
| `net/03` | [B1209](bugs/B1209-claims-never-renewed.md), fixed |
| `net/04` | [B1207](bugs/B1207-old-nodes-ban-the-publisher.md), fixed |
| `net/05` | [B1209](bugs/B1209-claims-never-renewed.md), fixed |
| `net/06` | [B1320](bugs/B1320-padded-segment.md), fixed |
| `net/07` | [B1322](bugs/B1322-long-line.md), fixed |
| `record/01` | [B1048](bugs/B1048-signer-asks-for-every-height.md), fixed |
| `record/02` | [B1206](bugs/B1206-refused-scan-fills-the-disk.md), fixed |
| `record/03` | [B1137](bugs/B1137-high-first-block-hangs.md), fixed |
| `record/04` | [B1011](bugs/B1011-release-refuses-empty-disks.md), fixed |
| `record/05` | [B1235](bugs/B1235-scan-that-cannot-be-followed.md), fixed |
| `record/06` | [B1206](bugs/B1206-refused-scan-fills-the-disk.md), fixed |
| `record/07` | [B1175](bugs/B1175-block-store-keeps-quiet.md), fixed |
| `record/08` | [B1204](bugs/B1204-honest-nodes-called-liars.md), fixed |
| `record/09` | [B1130](bugs/B1130-moved-chain-serves-block-0.md), fixed |
| `record/10` | [B1140](bugs/B1140-certifiable-ignores-previous.md), fixed |
| `record/11` | [B1132](bugs/B1132-old-state-file-stops-a-repair.md), fixed |
| `record/12` | [B1204](bugs/B1204-honest-nodes-called-liars.md), fixed |
| `record/13` | [B1161](bugs/B1161-tools-drop-state-history.md), fixed |
| `record/21` | [B1014](bugs/B1014-restart-while-one-is-gone.md), open |
| `record/22` | [B1013](bugs/B1013-majority-on-old-disks.md), partly open; [B1044](bugs/B1044-old-disks-sign-rivals.md), partly open |
| `record/23` | [B1085](bugs/B1085-balancer-delivers-twice.md), fixed |
| `record/24` | [B1127](bugs/B1127-pruned-node-replays-for-one-bucket.md), partly open |
| `record/25` | [B1241](bugs/B1241-starting-node-and-balancer.md), fixed |
| `record/26` | [B1043](bugs/B1043-queued-put-is-lost.md), fixed |
| `record/27` | [B1133](bugs/B1133-archive-waits-beside-its-state-file.md), fixed |
| `record/28` | [B1233](bugs/B1233-refusal-when-finality-jumps.md), fixed |
| `record/29` | [B1054](bugs/B1054-no-proof-beyond-a-cut.md), fixed |
| `reports/01` | [B1000](bugs/B1000-moves-shrink-the-quorum.md), fixed |
| `reports/02` | [B1010](bugs/B1010-moved-members-never-meet.md), fixed |
| `reports/03` | [B1009](bugs/B1009-silent-name-server-stops-a-group.md), fixed |
| `reports/04` | [B1089](bugs/B1089-silent-name-server-stops-forwarding.md), fixed |
| `reports/05` | [B1205](bugs/B1205-numbers-misread.md), fixed |
| `reports/06` | [B1160](bugs/B1160-genesis-at-another-height.md), fixed |
| `reports/07` | [B1059](bugs/B1059-signer-refuses-files-from-windows.md), fixed |
| `reports/08` | [B1093](bugs/B1093-image-cannot-use-https.md), fixed |
| `reports/09` | [B1174](bugs/B1174-state-file-memory.md), fixed |
| `reports/10` | [B1053](bugs/B1053-cut-off-leader-keeps-the-lead.md), fixed |
| `rollup/01` | [B1080](bugs/B1080-receipts-of-an-abandoned-branch.md), fixed |
| `rollup/02` | [B1081](bugs/B1081-wallets-read-a-client-that-has-restarted.md), fixed |
| `rollup/03` | [B1083](bugs/B1083-awaited-transaction-called-untaken.md), fixed |
| `rollup/04` | [B1090](bugs/B1090-one-batch-takes-gigabytes.md), fixed |
| `rollup/05` | [B1091](bugs/B1091-send-holds-up-its-websocket.md), fixed |
| `rollup/06` | [B1087](bugs/B1087-reorg-loses-accepted-transactions.md), fixed |
| `rollup/07` | [B1094](bugs/B1094-geth-loses-days-in-a-crash.md), fixed |
| `rollup/08` | [B1088](bugs/B1088-busy-sender-never-recovers.md), fixed |
| `signers/01` | [B1045](bugs/B1045-rotation-stops-a-group.md), fixed |
| `signers/02` | [B1050](bugs/B1050-hung-segment-signature.md), fixed |
| `signers/03` | [B1048](bugs/B1048-signer-asks-for-every-height.md), fixed |
| `signers/04` | [B1007](bugs/B1007-status-hides-a-hung-member.md), fixed |
| `signers/05` | [B1053](bugs/B1053-cut-off-leader-keeps-the-lead.md), fixed |
| `signers/06` | [B1051](bugs/B1051-lead-without-a-sequencer.md), fixed |
| `signers/07` | [B1011](bugs/B1011-release-refuses-empty-disks.md), fixed |
| `signers/08` | [B1057](bugs/B1057-engine-without-a-journal.md), fixed |
| `signers/09` | [B1055](bugs/B1055-gap-at-a-signers-node.md), fixed |
| `signers/10` | [B1008](bugs/B1008-slow-disk-elects-nobody.md), fixed |
| `signers/11` | [B1047](bugs/B1047-foreign-head-ruins-the-group.md), fixed |
| `signers/12` | [B1046](bugs/B1046-one-bad-signature.md), fixed |
| `signers/13` | [B1041](bugs/B1041-failed-unwind-has-committed.md), fixed |
| `signers/14` | [B1000](bugs/B1000-moves-shrink-the-quorum.md), fixed |
| `signers/15` | [B1040](bugs/B1040-engine-loses-provisional-blocks.md), fixed |
| `signers/16` | [B1049](bugs/B1049-stream-and-propose-deadlock.md), fixed |
| `spec/01` | [B1168](bugs/B1168-other-errors-of-the-disk.md), fixed |
| `spec/02` | [B1173](bugs/B1173-download-called-cut-short.md), fixed |
| `spec/03` | [B1084](bugs/B1084-error-page-taken-for-a-verdict.md), fixed |
| `spec/04` | [B1081](bugs/B1081-wallets-read-a-client-that-has-restarted.md), fixed |
| `spec/05` | [B1238](bugs/B1238-colon-in-cgroup-path.md), fixed |
| `spec/06` | [B1007](bugs/B1007-status-hides-a-hung-member.md), fixed |
| `spec/07` | [B1082](bugs/B1082-reorg-to-an-ancestor-is-ignored.md), fixed |
| `spec/08` | [B1084](bugs/B1084-error-page-taken-for-a-verdict.md), fixed |
| `spec/09` | [B1094](bugs/B1094-geth-loses-days-in-a-crash.md), fixed |
| `spec/10` | [B1080](bugs/B1080-receipts-of-an-abandoned-branch.md), fixed |
| `stages/01` | [B1121](bugs/B1121-missed-rotation-ignores-finality.md), fixed |
| `stalls/01` | [B1324](bugs/B1324-torn-block.md) |
| `stalls/02` | [B1200](bugs/B1200-judge-calls-lawful-runs-broken.md), fixed |
| `store/01` | [B1167](bugs/B1167-proof-of-the-past-memory.md), fixed |
| `store/02` | [B1126](bugs/B1126-state-emptied-on-an-inference.md), fixed; [B1165](bugs/B1165-salvage-reads-unwritten-pages.md), fixed |
| `store/03` | [B1169](bugs/B1169-reorg-fills-the-disk.md), fixed |
| `store/04` | [B1171](bugs/B1171-spill-of-tiny-writes.md), fixed |
| `store/05` | [B1166](bugs/B1166-lost-copy-of-stored-pages.md), fixed |
| `store/06` | [B1170](bugs/B1170-replay-ignores-free-disk.md), fixed |
| `tools/01` | [B1164](bugs/B1164-second-upgrade.md), fixed |
| `tools/02` | [B1161](bugs/B1161-tools-drop-state-history.md), fixed |
| `tools/03` | [B1236](bugs/B1236-starting-node-called-down.md), fixed |
| `tools/04` | [B1237](bugs/B1237-snapshot-path-in-settings.md), fixed |
| `tools/05` | [B1137](bugs/B1137-high-first-block-hangs.md), fixed |
| `tools/06` | [B1129](bugs/B1129-old-state-file-lowers-the-base.md), fixed |
| `tools/07` | [B1131](bugs/B1131-moved-chain-links-to-height-0.md), fixed |
| `tools/08` | [B1128](bugs/B1128-archive-forgets-its-blocks.md), fixed; [B1162](bugs/B1162-export-and-import-of-a-moved-chain.md), fixed |
| `tools/09` | [B1048](bugs/B1048-signer-asks-for-every-height.md), fixed |
| `tools/10` | [B1172](bugs/B1172-refused-start-changes-the-directory.md), fixed |
| `tools/11` | [B1058](bugs/B1058-example-exits-on-an-old-node.md), fixed |
| `tools/12` | [B1173](bugs/B1173-download-called-cut-short.md), fixed |
| `tools/13` | [B1174](bugs/B1174-state-file-memory.md), fixed |
| `tools/14` | [B1174](bugs/B1174-state-file-memory.md), fixed |
| `tools/15` | [B1128](bugs/B1128-archive-forgets-its-blocks.md), fixed; [B1162](bugs/B1162-export-and-import-of-a-moved-chain.md), fixed |
| `K1` | [B1122](bugs/B1122-retired-key-proves-freshness.md), partly open |
| `K2` | [B1126](bugs/B1126-state-emptied-on-an-inference.md), fixed; [B1177](bugs/B1177-damage-that-costs-sound-state.md), partly open |
| `K3` | [B1177](bugs/B1177-damage-that-costs-sound-state.md), whose third case it is, and that is fixed |
| `K4` | [B1081](bugs/B1081-wallets-read-a-client-that-has-restarted.md), fixed |
| `K5` | [B1087](bugs/B1087-reorg-loses-accepted-transactions.md), fixed |
| `K6` | [B1085](bugs/B1085-balancer-delivers-twice.md), fixed |
| `K7` | [B1013](bugs/B1013-majority-on-old-disks.md), partly open; [B1044](bugs/B1044-old-disks-sign-rivals.md), partly open |
| `K8` | [B1163](bugs/B1163-check-calls-a-lost-block-skipped.md), fixed |
| `K14` | [B1200](bugs/B1200-judge-calls-lawful-runs-broken.md), fixed |
| `K17` | [B1052](bugs/B1052-hung-program-keeps-the-lead.md), partly open |
| `K18` | [B1054](bugs/B1054-no-proof-beyond-a-cut.md), fixed |
| `K20` | [B1133](bugs/B1133-archive-waits-beside-its-state-file.md), fixed |
| `K21` | [B1136](bugs/B1136-wrong-checkpoint-costs-the-directory.md), partly open |
| `K22` | [B1135](bugs/B1135-dropped-rule-blames-the-checkpoint.md), fixed |
| `K28` | [B1056](bugs/B1056-pruning-outruns-a-signers-fetch.md), fixed |
| `K44` | [B1323](bugs/B1323-random-worlds.md), open |
| `K45` | [B1500](bugs/B1500-inherited-blocks.md), fixed |
| `K56` | [B1172](bugs/B1172-refused-start-changes-the-directory.md), fixed |
| `K59` | [B1043](bugs/B1043-queued-put-is-lost.md), fixed |
| `K60` | [B1325](bugs/B1325-real-costs.md), partly open |
| `K66` | [B1008](bugs/B1008-slow-disk-elects-nobody.md), fixed; [B1342](bugs/B1342-starved-leaders-lose-their-lease.md), partly open |
| `K73` | [B1095](bugs/B1095-geth-waits-for-a-snap-sync.md), partly open |

## Sightings that were settled later

These were on [the list of what is not settled](open.md#not-yet-settled) at `28fb20fa`, and might have lost data or answered wrongly. The trials are Go tests in `node`, on whole nodes in one process.

| What | Fate |
|---|---|
| After two power cuts and damage amid a snapshot, a moved chain's node gave no full scan equal to an archive's | Not reproduced. A node fetched 20,000 keys, and lost power twice amid that and once when live, each time with three flipped bits in its state. On three seeds, every scan was refused or had exactly the right keys and values, and the last was whole (`TestAMovedChainsNodeRefusesOrScansRightlyAfterPowerCutsAndDamageAmidItsSnapshot`) |
| A moved chain's node reported head 0 while it repaired its state | Allowed: the head is a block that is "root-checked", and the node has no state. It is `syncing`, keeps its certificate, and refuses every read, scan and block of the head (`TestAMovedChainsNodeThatHasLostItsStateReportsHead0AndAnswersNothingFromIt`). The manual now says so |
| With under 1 GiB of disk free a hold ends, and the error blames finality | [B3065](bugs/B3065-ended-hold-blames-finality.md). A scan and the saving of a state file both fail whole. A signer's copy was not run on such a disk: it uses no hold, and `TestAStateIsFetchedWhileTheNodePrunesPastItsFirstChunk` has it move on with finality |
| A wrapper that submits twice has a published certificate destroyed | Gone with the code that destroyed certificates ([B1962](bugs/B1962-published-certificate-is-destroyed.md)) |
| A node that had missed a rotation was still `live` 30 blocks later | [B3083](bugs/B3083-missed-rotation-reports-health.md) |

By reading, none of the cases above that are *not yet tried* can lose data or answer wrongly. They cost lag, descriptors or, for `K29`, a snapshot that does not end.
