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
| `K25` | The repair of a large state may never end, since a salvage is not resumed and lost parts are fetched one by one | Not reproduced on a state of 70 KB, in the stages' harness. Each of five restarts forgot the damage until a query met it again, and the repair then fetched a tenth of the state. A large state is not yet tried |
| `K26` | The disk fills while finality stalls | Allowed by P17: a node keeps "its finalized block and all above it". P11 says how it stops on a full disk |
| `K27` | No budget counts quic-go's tables, the peers' reserves, segments or a catch-up's window | Not yet tried. No siege has passed the bound of P50, but none has run on a state that fills its share |
| `K29` | A valid block can make a node read gigabytes. Entries whose paths share 64 bits may not fit a snapshot's chunk | The reads are allowed: P16 bounds "buckets" and "memory", and not time. The chunk is not yet tried, since finding such keys takes about 2^64 hashes |
| `K30` | Handshakes from new hosts have no limit on processor time, and about 46,000 addresses that stall them keep new inbound peers out | [B1272](bugs/B1272-one-subnet-stalls-all-handshakes.md) for the stalled handshakes. Processor time is allowed by P54, which forbids only what is "beyond the threat model's bounds", and that sets none here |
| `K31` | Any caller can keep a scan going for a day, which holds 75 GB | Allowed by P96: a scan "outlasts finality and pruning for up to `--scan-time` (a day by default)" |
| `K32` | Any peer can replay old certificates onto a node's disk | Allowed by P54, which forbids only what is "beyond the threat model's bounds". That states 160 bytes for each height |
| `K33` | One cheap call can read the whole state or the whole index | [B1263](bugs/B1263-one-proof-reads-the-state.md) for the first proof. The search for an unknown hash is not yet tried |
| `K34` | Sybils that turn during a reorg of 20 blocks hold nodes back for up to 23.5 s | Not reproduced at a small size. `betrayal-in-reorg` with a short warm-up recovered in 7.6 s on 120 simulated nodes and 7.7 s on 300, against its limit of 10. It was seen on 1,000, which is not yet tried again |
| `K35` | An honest peer is refused if it shares an IP address with a liar. Whoever sees a connection's packets can end it. With few descriptors, callers keep TCP peers out | [B1261](bugs/B1261-liar-at-the-same-address.md) for the shared address. The other two are not yet tried |
| `K36` | An attacker with many subnets, or over 70% of the nodes, keeps nodes seconds behind | Not reproduced. Among 180 Sybils, 20 simulated nodes with blocks of 50 KB were at most 1.6 s behind, on one seed. Full blocks, thousands of nodes and rented subnets are not yet tried |
| `K37` | Nodes behind NAT are easier to starve | Not reproduced. `sybil-nat` on 100 simulated nodes met its limits on one seed, with a longest eclipse of 2.1 s. Hostile introducers and spent dial-backs are not yet tried |
| `K38` | 512 connections keep a group's members from dialling each other. Their datagrams can be replayed. A removed member keeps the key | [B1265](bugs/B1265-strangers-fill-a-members-port.md) for the connections. Replayed datagrams are not yet tried. A hostile holder of the key is allowed by P90, whose members "do not lie" |
| `K39` | Any peer can drain the uplink of the sequencer's node | Allowed by P54, which forbids only what is "beyond the threat model's bounds". That grants an attacker "All its spare upload, about 50 copies" |
| `K40` | Crowds of callers get honest calls refused | [B1273](bugs/B1273-caller-amid-a-crowd-is-refused.md) for the unread answers. The other cases, a shared proxy and the rate of transactions, are not yet tried |
| `K41` | Liars and invalid headers delay proofs of freshness | Among Sybils it is allowed by P88: the 24 s that were seen are within its "30 s among Sybils". The wait of 5 s a hop was not reproduced. Beside a heavier invalid branch, a simulated node four hops from the signer was live 0.7 to 2.7 s after its start, on three seeds |
| `K42` | Several lies to the relay have no defence | Not yet tried |
| `K43` | `--rpc` and `--submit` have no TLS or authentication, and whoever calls from a trusted proxy's address can pose as any caller | Allowed. No promise offers either. P57 says only "Nothing unsigned can be submitted", and P92 that "a `--trusted-proxy` can say who the caller is" |
| `K46` | A whole region takes itself for a shared link, and falls behind | Not reproduced. In `stalls/06-false-site` with 256 blocks, no node was over 0.4 s behind in the last minute. In `thin/bursts` on seed 2 the worst was 6.5 s behind, which is [B40](bugs/B40-runs-of-large-blocks.md). Each was simulated once |
| `K47` | A thin publisher is swamped, and may never recover | [B1270](bugs/B1270-thin-publisher.md) for the lag. A publisher that never recovers was not reproduced on its three seeds. World 7358 was not run again |
| `K48` | A returning herd of real nodes did not catch up while the chain ran | Not reproduced. 80 simulated nodes on 2 Mbit/s down and 1 up returned together after a minute of 50 KB blocks, and were all at the tip a minute later, on one seed. Real processes are not yet tried again |
| `K49` | Catching up can sink to a few KB a second, and a node whose every path is thin falls behind | [B1274](bugs/B1274-jitter-stops-a-catch-up.md) for jitter, and [B1268](bugs/B1268-every-path-thin.md) for the thin paths. A queue at the sender is not yet tried |
| `K50` | A node on 1.5 times the chain's rate is 5 to 15 s behind in its first minute, and again when it leaves the relay | [B1271](bugs/B1271-link-falls-to-the-least.md) for a link that narrows. Nodes that started on 1.55 times the rate reached the tip within 24 s and stayed there, on three simulated seeds |
| `K51` | Peers that drip or lie keep nodes seconds behind | Not reproduced (simulated). In `stalls/narrow-path-sybils-at-the-node` with 110 blocks, the node was within 0.6 s in the last minute on three seeds. Nodes without UDP, on full blocks from far peers, were 6 to 19 s behind among twelve drippers, but 8 to 13 s without them, which is [B41](bugs/B41-no-udp.md) |
| `K52` | Punched peers are lost for good, and a node that was once dialled never punches again | [B1262](bugs/B1262-once-dialled-never-punches.md) for the second. The first was not reproduced: a simulated node of 13 that was cut off from all but those behind NAT stayed at the tip, on three seeds |
| `K53` | A small node refuses queries when finality moves through folded headers | Allowed by P23: a node refuses "while its head is not known to agree with finality". That is the reason that it gives, in the stages' harness, while it reads the folded header. For a lost header, P12 says "The node may refuse" |
| `K54` | `heads` ends at a very deep reorg, and `changes` without `finalized` ends in place of an `undo` | Allowed. Under P31 a subscriber to `heads` "never misses one without being told", and it is told. Under P32 a final block is never undone after a subscriber resumes, "with or without naming that block", so the node cannot send that `undo` |
| `K55` | Damage can go unreported for a week | Allowed: P13 says that damage "is reported", and sets no time. P12 holds meanwhile. That swapped files of the state count as lost is not yet tried |
| `K57` | A node bans an honest peer for a header of a later version. A lean node of `d759740e` may lag among upgraded peers | The ban is allowed for now by P55, under which a ban is "for what no honest node sends": no release signs a later version. It would break P55 as soon as one did. The lean node is not yet tried |
| `K58` | A new leader can sign a rival of a published segment | Allowed by P5: "Lost, replayed or contradictory segments cost only time" |
| `K61` | Two nodes took 429 and 456 MiB where the run gave 429 | Allowed by P50, which held: "within `--memory` + 256 MiB". Whether the manual's size for a container is enough is not yet tried |
| `K62` | `saved.headers` fell once in a thousand restarts | Allowed by P9 where it was reproduced: saved heights fall "when a reorg or damage removes those blocks". `stages.TestNoSavedHeightFallsInARestartOnAChainWithoutForks` holds the other case |
| `K63` | A restarted node asks twice within 50 ms for the same headers | Allowed by P10, which says only "Saved data is never requested again". They were unsaved |
| `K64` | A node cut 198 large replies short, each visibly | Not yet tried |
| `K65` | Descriptors rose from 40 to 49 in an hour, and three ended connections stayed held | Not reproduced: `p2p.TestNothingKeepsAConnectionThatHasEnded` passed three times. The soak is not yet tried again |
| `K67` | With three neighbours, blocks often arrive seconds late | Not reproduced. Four simulated nodes with full blocks were within 0.3 s in the last minute, on three seeds. Real processes, on which it was seen, are not yet tried again |
| `K68` | A liar's true but old first chunk seemed to delay a new node by 29 to 46 s | Not yet tried |
| `K69` | A crowd that never reads may delay a later caller on a starved machine | Allowed by P84: such a crowd "only delays the others" |
| `K70` | A node without UDP on lossy paths left the relay, and then fetched more slowly than the chain | Not reproduced. Four simulated nodes without UDP, with 3% loss each way and blocks of 250 KB, were within 0.6 s in the last minute, on three seeds. World 9004 was not run again |
| `K71` | Blocks that a node skipped are never judged | Allowed by P7: "The base's root and the blocks that were skipped rest on finality" |
| `K72` | A new node waits for a base whose payload no peer has | Allowed by P41, "To hold a state includes its block's payload", and by P7, under which it waits and says which checkpoint would release it |
| `K74` | A crowd at a node's only honest peer keeps it from the tip | [B1267](bugs/B1267-crowd-at-the-only-peer.md) |
| `K75` | A node with a cold state on a virtual disk cannot keep up with the peak | Not yet tried |
| `K76`, second half | A node that is past its checkpoint can wait up to 64 minutes before it skips | Allowed. P43's 30 s are for a node "whose head is below its checkpoint". Above it, P82 says only that it "may skip ahead" |
| `B04` (rest) | `tessel db unwind` can drop a certificate for a block that the node does not hold, or has found invalid | Not reproduced. `offline.TestAnUnwindKeepsACertificateWhoseBlockIsNotHeld` passes. With a certified block that was invalid, two unwinds below it were refused, and one to its height kept the certificate and the halt |
| `B36` (rest) | A program that imports `node` shows its command line at `/debug/vars`, if it serves Go's default mux | Allowed: no promise covers an embedder's own server. P56 names only "The `--rpc` and `--metrics` ports" |
| `B101` (rest) | No one genesis file serves a verifying client on both sides of a key rotation | Allowed by P62, which promises that a verifier will "accept only" what is proved, and not that it never refuses. That a lone signer does not notice pins that missed the rotation is not yet tried |
| `B160` (rest) | Turns may find the blocks of a withheld chain only by chance | Not yet tried again. The earlier attempts, which failed to show it, are in [B160](bugs/B160-stolen-turns.md) |
| `B265` (rest) | TCP links of 16 to 32 kbit/s lose connections, or never get a block | Not yet tried |
| `B372` (rest) | `db check` named sound blocks as damaged, just after a repair in which the index was lost too | Not yet tried |
| `B403` (rest) | A slow disk can keep a snapshot from ever beginning | [B1269](bugs/B1269-slow-disk-never-begins-a-snapshot.md) |
| `B521` (rest) | Slow peers that give credit in large steps are dropped | [B1266](bugs/B1266-credit-in-large-steps.md). A reader that sends nothing for 30 s is not yet tried again |
| `B561` (rest) | A follower on a slow link had no event after 90 s | Not yet tried again. It did not show in [36 more runs](bugs/B561-long-list-that-fails-otherwise.md) |
| `B583` (rest) | A node that has skipped refuses the lowest block above its gap | Allowed by P1, under which no block "that breaks a rule of validity" is served: this one cannot be checked without its parent's header. A lasting refusal was not reproduced. In the stages' harness, with `--history` of 25, 40 and 60, every kept block was served once a peer had the headers |
| `B851` (rest) | A live node did not move to an old branch that had won again, for want of one damaged body | Not reproduced. In the stages' harness, each of the ten bodies of a lost branch was damaged in turn, with and without a restart. The node moved back to that branch in all 20 runs |
| `B942` (rest) | Certificates for blocks that nobody has make a node rest its honest peer | [B1264](bugs/B1264-early-certificates-rest-a-peer.md) |
| `B996` (rest) | A thin publisher may drop honest roots | Not yet tried |
