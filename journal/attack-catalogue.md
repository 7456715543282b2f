# Every attack that was considered, and what each was measured to cost

[The threat model](../docs/threat-model.md) had grown to 87 KB, and nobody could find its bounds among the special cases. It now has the bounds and the main attacks.
This page keeps the rest as it stood at `267413f5`: each attack with what it still gains, the working behind each bound, and the runs. `go run ./lab/defences` prints the table of defences and their tests.

## What is defended

| Attack | Defence | What the attacker still gains |
|---|---|---|
| False blocks, state or finality | Every signature and hash is checked before anything is relayed or saved, and a block's root before it becomes the head. A fetched state's root, and the blocks below it, rest on finality | A ban of an hour |
| A false tip | Unsigned claims choose only whom to ask | A few seconds of one feeler slot |
| Poisoning the address book | Equal chances for each bootstrap's lineage; caps for each source, subnet and host; hearsay is not passed on and displaces nothing that works | More than its share of draws: about 60% of random slots with 46% of reachable nodes |
| Being the fastest peer | 16 slots are drawn by chance, one for each subnet; 8 of the 12 near slots go to drawn addresses | Three quarters of the near slots, while it serves well |
| Filling and churning inbound slots | A public lottery with eight tickets a subnet; old, useful and new peers are protected; one displacement a second without a better claim; nodes that say that they are starved queue by subnet for stays of 10 s or more, whatever their claim | Three quarters of a reachable node's inbound slots. A node whose uplink is thin, or is made to look so, has as few as 12, and one displacement in 8 s. Visits from 16 subnets can leave it 4 for the first 30 s after its start. The further slots for TCP go to whoever comes first, and displace nobody |
| Withholding, dripping or skipping chunks | A parent holds only a little more than it has just delivered in full. Late chunks are pulled from others, and what nobody supplies is fetched by hash after 2 s, or 4 s if chunks keep dripping | A round of repair on some blocks. A node with only 1.5 times the chain's rate can stay 6 to 18 s behind for two minutes after its start ([B240](bugs/B240-drippers-on-a-thin-link.md)) |
| False offers | A node offers only times that it has measured. A peer that has yet to deliver gets a spare stripe, and one that is over a second off its offers is distrusted | A few trials |
| Replaying old headers and chunks | A header that is a minute old, or a chunk that is 8 s old, is not even checked, in catch-up too. A block whose segments neighbours have dropped is not waited for, and no parent owes a segment from before its grant | 2 s, once, for a node that is just behind |
| Serving well, then turning | Credit saturates and one failure takes most of it. Silent parents lose their stripes within a second, in a backlog too | Seconds on the first block or two, and it can begin again. During a reorg, see below |
| Taking everything that a node will send | Stripes that a child has earned by supplying go first; the rest share what is left in turns, and grants stay within the uplink. Asking for far more than is offered gets nothing. Pulls are paid from credit that is saved slowly | Most of an honest node's spare upload. Where uplinks have under three times the chain's rate, 5 to 12 s of lag, and at times 45 ([B170](bugs/B170-leeches-on-thin-uplinks.md)) |
| Making a node [lean](../docs/relay.md), by false uplinks or a false leader, and then withholding | Only a node that is late, or whose far paths overflow, turns lean. Every peer still gets its turn, and one that supplies becomes a feeder. A node that stays behind looks for other peers, and then stops being lean for ever longer. It tries the relay again whatever peers claim or delay, and stops being lean if the chain pauses while it lacks a block | About a minute behind, ever more seldom. Or up to 6 s and one block of lag for 17 to 33 minutes, and for hours if the relay is then made to fail again |
| Watching, to jump a server's queue or to book its uplink | An invitation is good for one small request. Groups take turns by bytes, under whatever names and connections, and room that is kept for idle watchers holds up no other | A group's share of the uplink, also for requests that it cancels. Each new connection, and each request, wastes eight turns of up to 0.4 s |
| A total eclipse | Four seconds without a fresh head start a search of the book, and then of the bootstraps | Seconds if a tenth of the nodes are honest ([B237](bugs/B237-restarted-publisher.md)), and longer if fewer. Hours or more if it also besieges the honest ones ([B310](bugs/B310-appointments-with-a-stranger.md)) |
| Replaying old certificates, or withholding all | At most 16 runs of final headers grow at once, and [the headers in memory are bounded](../docs/storage.md#a-long-stall-of-finality) | No delay beside one honest peer. Old certificates cost [disk and writes](#measured-costs) |
| Playing the chain late, or surrounding the sequencer's node | Whatever its tip is like, a node visits its bootstraps in turn: every ten minutes, every minute while its head is old, and every 20 s if it publishes. It stays with one that is over 2 s ahead, or far behind | The time until the honest bootstrap's turn |
| Refusing slowly, dialling again, or posing as the node's site mates | While a download gains less than 1.25 times the chain's pace, the peers that claim its next data take turns at being asked first. A new connection starts at the back | One turn for each peer that is ahead in the queue: a second or two if it refuses or is silent, up to 45 s if it drips, and two minutes if the node takes its site for jammed |
| Replaying what was signed for an earlier launch | Headers and certificates name block 0's hash | Nothing |
| Moving connections from many addresses to one host | A QUIC connection that changes its host is ended | A second under its old address |
| Claiming other sequencer keys, to escape a ban | That excuses only a bad signature, which still ends the connection, and has the peer refused for a minute | One failed check for each identity and minute, with no strike against its host. While the chain is halted, a false `old-genesis` from `tessel doctor` |
| Delivering blocks, but dropping, holding, padding or churning [nonces and their paths](../docs/protocol/freshness.md) | Every peer is asked in turn, and then others are sought. Only a short path settles a request. Trees and paths are paced | [Nothing among 30% Sybils, and about 20 s at a start among 90%](freshness.md). About a tenth of each link. A retired key proves freshness to a node whose finality has not passed the rotation |
| Forcing a restart | The book, four anchors and the bans are saved while running | A fresh draw of the other twelve slots |
| A new identity | Doubt sticks to the host; three bans shun it | A clean start for each new IP address, and with it a turn at evicting an inbound peer |
| Stalling handshakes, or repeating them | Three quarters of the places are reserved for proved addresses that have lately held one for under 1/120 of the time | With 1,200 addresses, 15 s in every ten minutes. A caller that shares an address with it, or has itself just stalled, waits some minutes |
| Holding connections open, or filling them, before the hello | They share 576 places and 24 MB, and give way to newcomers | The processor time of their handshakes |
| Going for the sequencer's node | It deals one copy of each stripe to peers of its own choosing, at most twice a fair share to each. Subscribers share the rest equally, and ask for the stripes that they lack. It can hide behind pinned nodes (`--hidden`) | Its share of the roots, and all its spare upload: callers can fetch each block by hash, behind the new chunks |
| Forging, flooding or falsely reporting [datagrams](../docs/protocol/datagram.md) | They are sealed with keys from the connection's TLS, read only from admitted peers at 5,000 messages a second, and sent only to the address that QUIC has validated. A receiver that reports a number which was skipped gets no more | Five copies of what it was due, at the rate of its priority; 3 MB of chunks and 24 MB of history held, within the memory budget; a sixth more bytes on its victim's downlink, by making it ask for parity |
| Lying about delays or losses, to steer a node's estimate of its link | Only parents are believed about the downlink. A delay counts if two thirds of a round's peers see it, and a fall must be borne out by two fifths of all, and of those that the node dialled. History counts only from a peer that was asked | With two fifths of the dialled peers that a node sends to or takes from, or if it has fewer than three, an estimate as low as 128 kbit/s and blocks that take seconds, between which it can lie again, though delays hold an uplink's no lower than twice what it carries while one other peer sees none ([B291](bugs/B291-feigned-queue.md)); with two children, a higher one for the uplink until it overflows, and with one, up to twice the truth |
| Introducing only its allies, or posing as a node behind NAT | Punched peers have slots of their own, and never enter the address book. Only chosen peers that have supplied a node may introduce it, each to four peers in each direction, and to one at a time unless they deliver. An honest introducer pairs those who ask often with each other | A way to leech from nodes behind NAT, with tens of inbound connections at each. With sleepers, most punched slots. The IP addresses of the nodes that ask it for introductions or are introduced to it |
| Aiming a node's dials at a third party | Dials are rate-limited; only an admitted peer is dialled back, there is at most one dial-back in 2 s, and one to another IP address costs that peer 30 kB or more; an introduction counts only as the answer to a request; private addresses are taken only from private peers; `--allow-net`, which binds hole punches too | A few handshakes a second at an address of its choice |

A peer is banned only for what no honest node can send. One that is slow, busy, pruned or on another branch can lose a slot, and may come back.

## What a peer can cost

A peer is charged for memory and time, and not only for its bytes ([journal](peer-costs.md)). One that is dropped is named in the log with the reason, and by `tessel doctor`.
`tessel peers` says which have been slowed. Neither is a ban. The costs in this table are worked out from the code; the measurements follow it.

| It sends | The most that this could cost | The bound |
|---|---|---|
| Small frames of QUIC or yamux that cannot be read yet | 160 times their payload in memory | [The budget for peers](#the-budget-for-peers) |
| The start of a message, or of a frame of yamux | 36 KiB for 4 bytes, or twice what has come; 64 KiB for 12 bytes | The same budget. A longer frame is read in parts of that size |
| Nothing: it does not read, or does not acknowledge | An answer, a queue of small messages, and up to 14 MB in quic-go | The same budget. Answers wait for room in their half of it |
| Tiny frames or datagrams, at any pace | Tens of times the CPU of the same bytes in full frames | 4,000 a second after a burst of 20,000, and then it is dropped |
| libp2p's circuits | A signature for a reservation; 2 KiB relayed each way; a handshake | One reservation for a connection, one circuit for an introduction, and one accepted for a request to listen |
| libp2p's identify, ping or proposals of protocols | A reply for every 3 bytes | 2 KiB is read of each such stream, and 4 streams a second. The node asks nobody to identify itself |
| Any control message | A turn of the machine | 100 a second of its own, then a share of 10,000. At 1,000 it is dropped |
| `Hello`, `Pong` | An honest peer's slot | Admission is decided when the slot is taken, whatever the purpose |
| `Ping`, `GetAddresses`, `Addresses`, `GetHolders` | A pass over the address book or the peers | 2 a second; one answer in 5 s; only if asked for; 2 a second |
| `GetIntroduction`, `Introduction` | A pass over the peers, and 60 bytes to one that asked for them; a handshake | One in 5 s after a burst of 4; only if asked for, which is at most once in 2 s |
| `Watch`, `Have`, `Lead` | A `Have` in reply; a request for a header; a `Lead` to each near peer | 10 a second; 5 a second for all peers; 5 a second for all peers |
| `Status`, `Finality` | Two signatures, and a status in reply | 10 checks a second, of 400 for all peers, and a reply in 400 ms |
| `GetHeaders`, `GetPayloads` | A megabyte read for 50 bytes, or 2,048 seeks that yield nothing | What is delivered is paid for by its link, though in a crowd it may be [read many times](#the-budget-for-peers). The rest comes from 1 MiB a second for its host, of 8 for all. A seek counts 4 KiB |
| `GetSnapshot` | A megabyte of state, and the undoing of every block above finality that touched it | Half of the cores. If it is not taken, 2% of a core for its host and 16% for all, after 8 s of grace |
| `Cancel`, or leaving | The answer that was read | As above |
| `Payloads` | 4,096 hashes for 8 KB | One for each request that it was sent, and then a ban. Nothing is decoded after that. Compression gains it eight times the bytes at most, and one set of Zstandard's tables for each 4 KiB |
| `Headers`, `Snapshot`, `Holders`, `Refusal` | In proportion to their bytes | Ignored unless asked for |
| `Announce`, `Chunk` | A signature, 60 µs, for 300 bytes | None for what is old or known, and 200 a second for the rest, of 2,000 for all peers. A bad one is a ban. Segments take 96 MiB in all, and only the sequencer can make one |
| `Offer`, `Grant`, `Decline`, `Done`, `WantHeader` | About 1 µs, a pass over the peer's queued chunks, or one header in reply | As for any control message |
| `Subscribe` | For 22 bytes, up to 35 stripes of every segment that is held, and again on each new connection | The grants of all children fit the uplink, and a stranger's are sent last |
| `Pull` | 16 chunks for 25 bytes | A stranger's credit comes back over 64 segments. Strangers share 96 chunks of a segment, beyond one each |
| Nothing: it does not read its chunks, or never reports them | The whole segment behind each, a megabyte | A chunk is given up after 8 to 17 s, so all peers keep the same few segments. Copies in the tunnel come from the budget of memory |
| The first piece of a datagram's message | 16 times its size in memory | 3 MB of the tip and 26 MB of history, from the budget of memory |
| A poll | A report of 270 bytes, ahead of the tip, for 57 or fewer | As many bytes as its messages have brought, and 2,000 a second more |
| A `Tunnel` of under 128 bytes | A turn, and a new key | 200 a second of its own, then a share of the 10,000 |

### The budget for peers

All connections share an eighth of `--memory`, and at least 96 MiB. Anyone may use what is free. When it is passed, one connection after another is dropped,
from the first of these groups that is over its share. Within a group, the one goes that has the most bytes above its reserve, times their age.

| Group | Share | Reserve of each |
|---|---|---|
| Strangers, and peers that have been closed | none | 48 KiB |
| Peers from which no answer is awaited | an eighth | 256 KiB |
| Peers that have been asked for something | three eighths | 1.5 MiB, which holds any answer |

A connection that the node dialled has 1.5 MiB in any group, and never loses that. Nor does any connection lose 48 KiB, so these two can pass the budget:
by 27 MiB for the strangers, 48 KiB for each inbound peer, and 1.5 MiB for each dial. Inbound peers lose the rest of their reserves only if reserves alone are more than their group's share.

A peer that was asked is not dropped for an unfinished answer. That answer is thrown away, and asked for again. In such a crowd, 16 inbound peers (12 at the least budget) have a *turn*, in which they keep their reserves.
Turns go to those that have waited longest, and a connection's double from 5 minutes to 40. So each peer that is ahead of an honest one can delay it once.
Five more (four at the least) have a *short turn* of 4 s. Those go first to peers whose answers have lately been verified, so one that sends 2 Mbit/s or more waits about a second for each peer ahead of it, and then keeps its place.
For that it needs 2.8 Mbit/s if it pauses between blocks. As many again have a *middle turn* of 16 s, by the same rules, for which 0.7 Mbit/s is enough.

The other half is for the answers that the node sends, and nobody waits for room in it or is dropped for it. Half of that is a pool in which answers are held whole. Its last 8 MiB are kept from peers that took over 2 s over their last, and the last 4 MiB are only for those that have just taken a megabyte without stalling.
The rest is a reserve for each peer: 256 KiB at the default `--memory`, 192 KiB at the least, and more from 4 GiB on. An answer for which the pool has no room passes through the reserve in excerpts, and is read again for each,
up to 11 times, or 31 among 400 askers. That work gets half of the cores. A chunk of state is cut to fit, unless its keys share 64 bits of their paths. With over 128 askers the reserves shrink, but what is held is not taken back, so 400 that come one by one and never read can pass the budget by 37 MiB. In [one such siege](bugs/B140-room-for-answers.md#review) the process stayed within its limit.

The tables that quic-go grows for full frames, about 400 KB a stream, are not charged. Handshakes from ever new hosts have no limit on their processor time.

### The whole process

It is promised to stay within `--memory` + 256 MiB. Go's heap is limited to `--memory` + 208 MiB, and the rest is for the program's code. That limit is soft: it holds only while all that is in use fits under it.
So the budgets add up to less ([B930](bugs/B930-crowds-beyond-the-bound.md)). These are MiB:

| `--memory` | State | Headers | Blocks | Peers | Calls, and their caches | Connections, at 64 KiB | `--metrics` | An idle node | Sum | Limit on the heap |
|---|---|---|---|---|---|---|---|---|---|---|
| 32 | 16 | 8 | 4 | 96 | 42 | 20 | 20 | 32 | 238 | 240 |
| 256 | 144 | 20 | 32 | 96 | 42 | 48 | 20 | 32 | 434 | 464 |
| 1,024 | 580 | 64 | 128 | 128 | 132 | 144 | 20 | 32 | 1,228 | 1,232 |

The tree of headers is [folded](folded-headers.md) to fit its share ([B931](bugs/B931-headers-beside-a-crowd.md)).
The heap also passes its limit by the garbage that is made while the collector marks. So callers have only 3 to 7 cores, by `--memory` ([B932](bugs/B932-proofs-on-many-cores.md)). That is enough by measurement, and not by a sum.
Uploads reuse their buffers, and so make little of it ([B976](bugs/B976-uploads-outrun-a-starved-collector.md)).
Nor does the sum count the sequencer's segments, a long catch-up's window of diffs, callers of `--submit` and the admin socket, or what [passes the budget for peers](#the-budget-for-peers).

These are the most resident MiB of a real node on a busy machine, before and after connections were counted. Garbage fills the heap up to its limit, so a peak of about 25 MiB under the bound is usual.
The node had almost no state. At 1 GiB it was built to hold 640 MiB of ballast in the place of a large one, which has not been run. The outside check's `crowds` runs the first row.

| `--memory`, and the bound | Load | Before | After |
|---|---|---|---|
| 32 MiB, 288 | 100 peers and 3,000 subscribers each leave a message unfinished | **295 to 300** | 219 to 237, in 4 runs |
| 32 MiB, 288 | 3,000 subscribers read nothing, half of them of full blocks; 120 or 250 peers come and go | | 253; 268 |
| 1 GiB, 1,280 | as the first, with 12,000 subscribers | **1,415** | 1,082 |
| 1 GiB, 1,280 | as the second, with 12,000 subscribers and 120 peers | 1,249 with no ballast; **1,316** with 250 peers | 1,256 |

### Measured costs

No message that is not signed makes the node write to its disk, except the address book and the bans, at most once in 5 s.
Any peer can replay old certificates, and one that cannot be compared with a header waits in `blocks.certificates/` ([B505](bugs/B505-conflict-below-the-first-run.md)). There is at most one for each height, of 160 bytes: 1.4 GB if each of 9 million blocks below the checkpoint has one.
`--history` does not limit that. Each new one rewrites a file of up to 160 KiB, one file at a time, so a peer that sends them singly can cause about 740 GB of writes in all. Both figures are calculated.
On a real node, eight peers replayed 3,069 in 45 s, which left 491 KB and caused 180 MB of writes. Sending them again caused none.
A node that is behind also keeps those of heights that it has yet to apply, and reads their headers again at each replay. 24 peers made that cost 0.8 of a core ([B870](bugs/B870-certificates-lost-between-checkpoints.md#review)).

**Measured.** `go test ./e2e -run TestASiege -v -timeout 30m -siege 60s -history 1500` attacks a real node on full blocks with 130 hostile peers in 21 ways, and with every load of `lab/callers`.
The limits are 50 ms more lag under callers, and `--memory` + 256 MiB under peers. On rented machines of eight cores, four for the node and four for the attackers, with a state of about 100 MB and 30 blocks a phase,
**memory held and lag did not**. Each cell is lag p50 and worst in ms, and the most resident MiB.

| Commit, `--memory` | Calm | Callers | Peers | Both |
|---|---|---|---|---|
| `15b3042`, 1 GiB | 65, 90; 153 | 83, **198**; 798 | 86, 151; 826 | **178, 785**; 1,161 |
| `15b3042`, 256 MiB | 67, 98; 172 | **122, 182**; 482 | 113, 239; 482 | **322, 515**; 483 |
| `83e5a52`, 1 GiB | 53, 84; 151 | 75, **304**; 841 | 91, 174; 840 | **253, 621**; 1,175 |
| `83e5a52`, 256 MiB | 56, 79; 134 | **117, 214**; 482 | 74, 172; 482 | **234, 526**; 482 |

Under both, the node used 3.7 to 3.9 of its four cores. Callers are held to three cores and peers have limits of their own, but nothing limits the two together, and the tip has no priority in Go's scheduler.
Since then costly calls wait while a block is on its way. In one later run (`d759740e:results/one-node.md`) callers alone added 4 ms, and both together still missed, with 132 and 886 ms.

The next table is from before nine of those ways, against datagrams and the relay, were added.
These are trials: the node had two cores and not four, and a state of about 100 MB; the machine was shared and overloaded, which also held back the attackers; each phase had 30 blocks.

| Relay, `--memory` | Phase | Lag p50, worst (ms) | Cores | Most resident (MiB) | From peers (Mbit/s) |
|---|---|---|---|---|---|
| segments, 1 GiB | calm | 231, 332 | 0.10 | 155 | 9 |
| | callers | **335, 1,014: missed** | 1.22 | 771 | 10 |
| | peers | 253, 406 | 1.69 | 756 | 74 |
| | both | 431, 3,002 | 1.93 | 1,151 | 61 |
| the first, 1 GiB | calm | 158, 228 | 0.11 | 127 | 6 |
| | callers | 192, **283: missed by 5** | 1.33 | 959 | 6 |
| | peers | 151, 259 | 1.49 | 668 | 54 |
| | both | 199, 372 | 1.87 | 1,180 | 48 |
| the first, 256 MiB, `-history 3000` | calm | 165, 351 | 0.11 | 126 | 6 |
| | callers | **309, 645: missed** | 1.48 | 465 | 7 |
| | peers | 170, 383 | 1.76 | 486 | 81 |
| | both | 1,452, 4,266 | 1.97 | **558: missed** | 34 |

A second run of callers alone, on segments and for 40 s, took p50 from 207 to 381 ms, while that of a node that was left alone went from 272 to 359.
One attack of peers at a time, for 15 s each, cost at most 0.89 of a core (two peers that really download state) and 637 MiB, against 0.10 and 93 in calm. Sixteen peers that sent 900 requests a second each cost 0.31, and eight that cancelled snapshots 0.49.

Those nine were measured on a real node with two cores and `--memory 256MiB`, so with a limit of 512 MiB. Each figure is from one run on a shared machine, before and after the fixes
that they led to ([journal](peer-costs.md#datagrams-and-the-relay)). In calm the node took 0.1 of a core and 80 MiB, or 290 MiB with a full block every 400 ms (†).

| `-siege-phases` | Peers, seconds | Before | After |
|---|---|---|---|
| `hoard` †: chunks that are never reported | 4, 90 | **724 MiB**, up from 483 at 50 s | 332 MiB |
| `sip` †: chunks that are hardly read | 4, 90 | 487 MiB | 387 MiB |
| `unread-polls` | 100, 90 | 465 MiB, none of it charged | 137 MiB |
| `polls` | 100, 10 | 36 Mbit/s sent, for 17 received | 8 for 16 |
| `empty-tunnels` | 100, 10 | 1.55 cores | 0.25 cores |
| `bombs`: compressed answers, from ever new hosts | 100, 10 | 1.80 cores; lag p50 583 ms | 1.35 cores; 76 ms |
| `fidgets`: 900 of the relay's messages a second | 100, 10 | 0.56 cores; 30 Mbit/s sent, for 61 | 0.51 cores; 44 for 63 |
| `tip-splinters`, `history-splinters`: first pieces | 100, 10 | 411 and 427 MiB | 385 and 448 MiB |

With all 21 at once for 40 s, that node took 450 MiB and 1.13 cores, and lag p50 went from 88 to 193 ms. With the callers as well it took 480 MiB, and lag p50 was **338 ms: missed**.

## Callers

Anyone who can reach `--rpc` can send any bytes on any number of connections. They cannot submit anything. [The limits](../docs/rpc.md#limits) are on what they cost, not on what they send:

| Cheapest request | What it could cost | Bound |
|---|---|---|
| A proof at the finalized block, 10 bytes | 12 ms of processor and disk | One to a turn; 2 s to a request; stops at a hang-up. One key is answered however long it takes, which grows with a stall of finality |
| A block, 50 bytes | 1 MiB, and 2 MB to send | Sent in pieces from a shared cache |
| 1,024 large values | 64 MiB | Reserved from the size of the first eight; 8 MiB to an answer |
| An unknown hash | a search of the whole index, which reads it from disk the first time | Heavy work |
| A subscription, 100 bytes | every block as JSON; with `after`, all history; in a reorg, a read for each write | Charged like a query. A slow reader holds no memory, and keeps nothing on disk |
| A report, a status, `/metrics` | a lock of the monitor's or the policies' | Only workers contend for it |
| Garbage, pings, headers, connections | a system call or a parse each | Reading takes a worker too; accepting is paced |
| A stalled upload, an unread answer, a large query that waits | reserved memory | Closed after a second without progress, if others wait for it. A batch waits 30 s in all |
| Idle subscriptions with large filters | reserved memory, for as long as they last | A pool of their own, in which the addresses with most make room |
| A large answer that is read slowly | reserved memory | While others wait, it must be read in about 16 s |

Those who must wait for memory [take turns](reserving-memory.md#the-queue).

All callers together have one core fewer than the node and at most 7 (notifications may take the last between blocks, and costly work waits while a block is on its way), 96 MiB, and 2,304 connections at the default `--memory`. Those are not in the 96 MiB: each counts as 64 KiB [of the whole](#the-whole-process).
That is for `--rpc`: `--metrics` has 4 MiB and at most 256 connections of its own. The connections of all ports [share one budget of descriptors](../docs/rpc.md#limits), which leaves 4,096 to the stores and peers. Sockets that peers open get three eighths of what is left, however low the limit. Under a limit of 1,024 that is 336, so a small crowd can keep new TCP peers out ([B18](bugs/B18-descriptors.md)).

**Measured** with `onenode callers` ([bench](../bench/README.md)): a real node on 1 GB of state and full blocks, with three neighbours, probed from outside every 2 ms from the attackers' own address.
These are trials, of 8 blocks each. The node, its neighbours and the load shared three cores of an overloaded machine. Times are in ms, as median and worst.

| Load of [`lab/callers`](../lab/callers/loads.go) | Tip lag | Of that, after the last byte | An honest query, p99 | Cores | Resident (MB) |
|---|---|---|---|---|---|
| none, eight times | 196 to 204, 197 to 244 | 7 to 10, 11 to 39 | 3 to 5 | 0.2 | 193 at first |
| `old-proofs` | 208, 235 | 8, 35 | 7 | 1.01 | 231 |
| `hang-ups` | 209, 256 | 10, 17 | 12 | 1.47 | 429 |
| `many-keys` | 196, 210 | 7, 15 | 6 | 1.09 | 324 |
| `blocks` | 203, 243 | 8, 32 | 5 | 0.49 | 543 |
| `unread-replies` | 204, 227 | 11, 36 | 7 | 0.57 | 430 |
| `unknown-hashes` | 208, 247 | 14, 40 | 7 | 1.05 | 267 |
| `waiters` | 198, 228 | 9, 13 | 5 | 0.32 | 505 |
| `reports` | 200, 254 | 10, 34 | 6 | 1.22 | 624 |
| `statuses` | 202, 225 | 10, 20 | 6 | 1.21 | 510 |
| `small-queries` | 200, 221 | 9, 19 | 6 | 1.21 | 351 |
| `dense-json` | 195, 205 | 8, 16 | 10 | 0.76 | 364 |
| `garbage` | 201, 206 | 9, 12 | 7 | 1.13 | 314 |
| `scrapes` | 199, 260 | 7, 52 | 8 | 1.28 | 340 |
| `many-headers` | 198, 209 | 10, 13 | 5 | 0.29 | 543 |
| `stalled-uploads` | 196, 226 | 10, 20 | 5 | 0.37 | 530 |
| `churn` | 195, 198 | 8, 12 | 5 | 0.71 | 327 |
| `idle` | 215, 258 | 16, 58 | 8 | 1.20 | 599 |
| `pings` | 202, 226 | 9, 29 | 6 | 1.23 | 711 |
| `subscriptions` † | 207, 621 | 12, 422 | 8 | 0.57 | 542 |
| `all-changes` † | 220, 258 | 16, 33 | 16 | 1.26 | 547 |
| `unread-changes` † | 207, 230 | 13, 19 | 13 | 1.27 | 509 |

† From a later run, after fixes that the first one led to.

No median rose by more than 25 ms. The limit of 50 is nevertheless **not shown to be met**:

- Under `subscriptions` one block was seen 400 ms late, and in another run an honest query took 235 ms. The cause is not known.
- Seven loads at once, from 64 addresses and at 2.3 Gbit/s in all, took the median from 223 to 278 ms (after the last byte, from 9 to 25). The siege above, on two cores, missed by more.
- In several other runs blocks reached the node seconds late, both without load and under it, and worst under `unread-changes` (median 3.2 s). Those runs say nothing either way.

Not defended: a caller's garbage is collected at everyone's expense; its reads push other data out of the page cache; the kernel's socket buffers are not counted;
a flood of connections delays new honest ones, by 0.6 s when measured; and behind a proxy, costly honest requests wait among costly hostile ones, and may be refused with them.

## What is not defended

- **A majority.** Answers stay right at any share of Sybils, but speed does not. Above 70% of all nodes the honest ones have too few links to each other
  and to the source, and by 90% blocks take seconds. See the curve in the results.
- **One honest peer on a path that is slower than the chain.** The head keeps moving, and never reaches the tip. Meanwhile the node keeps searching, at up to 24 dials a second.
  On a downlink of 64 kbit/s or less, the upkeep of its peers can keep it behind one large block for as long as the chain runs ([B380](bugs/B380-upkeep-on-a-slow-downlink.md)).
- **Crowding a node's only honest peer.** It cannot tell a new node from attackers that behave just like one. From more subnets than it has [seats for guests](bugs/B44-besieged-friend.md), they leave the node only its turns.
  If they keep their identities and ask for more than its [uplink](bugs/B45-drained-friend.md) carries, they leave the node only an equal share. The node then advances, and reaches the tip only if that is above the chain's rate.
  Unless that peer is a bootstrap, a pin or its main supplier, a thousand liars can also [make the node miss over a hundred of those turns](bugs/B310-appointments-with-a-stranger.md) before it has one,
  and more in proportion. Beyond 4,095 liars there is no bound.
  At the node's own IP address, or from over 16,384 subnets, they have [a lot for each handshake](bugs/B275-left-out-of-the-queue.md). A listener with a small `--max-peers` has [few seats or none](bugs/B277-guests-past-max-peers.md).
  While they fill its uplink with headers or old blocks, the node's share comes [in lumps of 256 KiB](bugs/B278-uplink-kept-full.md), minutes apart on a thin link. That share is not kept on a link that several nodes use.
- **Near liars that answer now and then** can still pass for a node's site. It then waits for their leader until its patience ends, as for any false leader.
- **Flooding a link.** Enough packets fill any downlink, whether or not they are Tessel messages. A connected peer may send 1,000 messages a second, and any number of datagrams of 128 bytes or more: one goroutine reads those, and each new one that opens takes a turn.
- **Stalling handshakes from about 46,000 addresses,** or from 24 IPv6 /32s, keeps new inbound peers out. The node keeps its peers, and can still dial.
- **The network itself.** Whoever controls a node's routes, or its NAT, can cut it off. The node then says that it is stale; it cannot do more.
- **Hostile bootstraps, all of them,** for a node with an empty book. One honest one is enough. If a bootstrap or two are hostile, they get their share of every draw for good,
  and two of three can mislead a node about its own address, which costs it the lottery.
- **Addresses rented to suit one victim.** An attacker who can take addresses in any subnet wins that victim's twelve lottery slots and most of its inbound ones.
  What remains is the search, and the four plain random slots, for which the attacker's ordinary addresses compete.
- **Many subnets that are really one owner's.** Without `--asmap` or `--group-file`, a subnet is a /16 or an IPv6 /32. One IPv6 /48 weighs as eight nodes.
- **Betraying again and again.** Sybils that serve most blocks keep enough standing to slow the others, by withholding or by revoking as a block begins.
- **Betrayal during a long reorg.** Sybils that had been most nodes' parents, and that also leech, make a reorg of 20 full blocks take about half as long again (`d759740e:results/relay-attacks.md`).
- **Leeches that ask only for what they are offered.** Each connection gets the share of an honest child, which about doubles tip lag, and costs seconds on thin uplinks ([B170](bugs/B170-leeches-on-thin-uplinks.md)).
- **Delay that stays under the thresholds.** Peers that hold all of a node's slots can keep it a few seconds behind. It notices only through the
  node that it tests every 45 s and its visits to its bootstraps, and only if it is over 2 s behind them at that moment.
- **A false leader at a real site.** One near liar that claims to lead, and to be late itself, keeps the site behind until some follower has lost its patience, for up to about a minute at first.
  That one then fetches for all, with a gap of some seconds whenever it tries the leader again. If far liars feign losses as well, it can be two minutes, once an hour ([B292](bugs/B292-false-leader-and-feigned-losses.md)).
- **Feigned crowding.** Liars that are all the peers to which a node sends chunks or blocks, one of them dialled, can feign a queue as long as the round trip to its nearest honest peer, and so shrink its upkeep.
  With no honest peer, or if they feign a shared link, that goes down to a fifteenth. It loses no peer, but it may turn away most handshakes, and dial only once in 15 s until its tip has been stale for two minutes.
  Near liars that claim wider uplinks, beside far ones that feign losses, can put off a fetch from an untried honest peer for up to 105 s ([the journal](upkeep.md)).
- **A false shared link.** Liars that are most of the far peers which a node dialled can report a queue, and so have it grant far peers no stripes for 15 s, and up to an hour if they keep on. Those then fetch by request, which took up to 4 s when simulated.
  If they are all of those peers, a far peer whose own path keeps a queue, or takes over 400 ms, may also get few answers and invitations in the first minute of a connection ([B290](bugs/B290-feigned-shared-link.md), [B326](bugs/B326-uninvited-on-a-bad-path.md)).
- **A neighbour at the same address.** An honest node that shares an IP address with a liar inherits its doubt, and after three bans is refused as an inbound peer.
- **A signed header that leads nowhere, for ten seconds.** A heavier header whose chain nobody has keeps a node `syncing` until the refusal lapses, after a start as at any other time. All such headers share those ten seconds, until finality has passed them.
  Peers that hold back the blocks of the real chain can therefore have a node answer from a branch that the rest have left, but only from one that the sequencer has extended since the node started.
- **A node with no current copy of its head record.** Liars can hide from it a certificate that the signer has not heard of. An old disk that is started with `--allow-stale-start` can be kept at its old head, and then answers as stale.
- **Junk in place of an answer** holds up a block that is fetched by hash for about a second.
- **A slow answer for the next block** takes two fifths of a full downlink from the relay, until that block has come from another peer ([B767](bugs/B767-answers-starved-by-chunks.md)).
- **Filling an uplink.** A peer that downloads history can hide the queue that it causes, though not the losses. `--upload-limit` bounds that.
- **False losses.** Peers that take half of what a node sends can claim that its uplink drops it, and so lower its estimate for some blocks.
- **Standing is cheap.** One useful chunk puts three of a peer's stripes in the first tier for 8 s.
- **A slow inbound peer among many that were also asked.** If the budget for peers is full, and over 32 peers that the node has asked (24 at the least budget) each hold a reserve of it,
  an honest one that dialled this node and takes long over an answer may lose each until its turn comes. Behind 100 that can take three to four hours by calculation, and a third longer since the middle turns ([B141](bugs/B141-asked-crowd.md)). They must keep being asked, and keep sending, to stay younger than its answer.
- **Taking answers slowly.** About 45 peers that take an answer and then stop reading can fill the pool, for as long as they stay. Every other peer then gets about its reserve in each round trip.
  That is less than full blocks need beyond a round trip of about 300 ms, or 150 among 250 askers ([B140](bugs/B140-room-for-answers.md)).
- **Doubt across a restart.** Bans are saved. What a host had done short of that is forgotten.
- **A hidden sequencer's place at its pins,** unless they pin it too. Otherwise it is an inbound peer like any other, though the most useful one.
- **Privacy.** Any peer can learn a node's address and list its neighbours, and can find the sequencer's node by timing, unless that is hidden. Its pinned nodes can then be found instead.
- **The keys.** Whoever holds the sequencer's key can sign reorgs down to finality, or stop the chain. A retired one can sign rivals at the heights that were its own, until finality has passed them ([B28](bugs/B28-retired-key-floods.md)).
  Whoever holds the finality key can halt every node, or stall finality, and then [disks grow without bound](../docs/storage.md#a-long-stall-of-finality).

[journal/attack-review.md](attack-review.md) has the holes that a review of the code found, and their tests.

## Bugs that others shipped

| Class | Test |
|---|---|
| A claimed height wedges sync (CVE-2025-24371) | `fetch`: `TestOneSlowHonestPeerIsEnough/claim_a_huge_height` |
| Announce and withhold (CVE-2024-52922) | `fetch`: `TestAWithheldBlockAtTheTipIsSoonAskedOfAnother`, `TestAStreamOfNewStrangersDoesNotHoldUpTheOnlyHonestPeer` |
| A mutated block spoils the honest download (CVE-2024-52921) | `stages`: `TestBytesThatWereNotSignedAreRefusedAndSpoilNothing`; `relay`: `TestABadChunkBansItsSenderAndSpoilsNothing` |
| A peer's count drives allocation (CVE-2024-32972) | `p2p`: `TestBytesThatAreNoMessageEndTheConnectionAndAllocateLittle`; `wire`: `TestMalformedMessagesAreRejected` |
| Peer records fill memory (CVE-2023-40583) | `addrbook`: `TestOneSourceCannotFlood`; `reputation`: `TestLiarsOverflowNeitherMemoryNorTheOperatorsBans`; `p2p`: `TestChurnLeavesNothingBehind` |
| A goroutine for each ping (CVE-2023-40591) | `p2p`: `TestAFloodOfTinyMessagesIsReadAtABoundedRateWithoutGoroutines`; `peerset`: `TestFloodsStayBounded` |
| Replies pile up for a peer that never reads | `p2p`: `TestRepliesDoNotPileUpForAPeerThatNeverReads`; `serve`: `TestAPeerThatNeverReadsHoldsLittleAndDelaysNobody` |
| Logs fill the disk (CVE-2025-54605) | `peerset`: `TestLiarsCannotFillTheLog`; `node`: `TestAFloodOfVandalsLeavesLogMemoryAndGoroutinesBounded` |
| Descriptors run out | `p2p`: `TestOneSourceOfSilentSocketsHoldsFewDescriptorsAndShutsNobodyOut` |
| A snapshot field that no root covers | `proof`: `TestAChunkWithAKeyLeftOutAddedOrMovedFails` |
| A late honest reply is punished | `fetch`: `TestAnAnswerIsUsedHoweverLateItComes` |

