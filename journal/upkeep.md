# Upkeep on thin uplinks

**Decision.** Each chore of a node may take a twentieth of its link: dials, offers, statuses and spare stripes. Inbound slots follow the uplink downwards too.
A node backs off from listeners that keep refusing it, and peers over TCP have some slots of their own.

All figures are simulated, and each is from a single run. The worlds named here were therefore used for tuning.

## The problem

Of the worlds from seed 9000, two broke promise 5 and 13 more had nodes that never went live. We printed, every ten seconds and for each kind of node, its peers, dials, estimates and bytes by kind of message.
In worlds 9097 and 9186 three nodes in four are behind NAT, and most uplinks have 1.1 to 1.3 Mbit/s. The few listeners were full of upkeep, and dropped 100 to 500 packets a second.
Upkeep grows when blocks are late, so that state kept itself going.

| Seen | The wrong assumption | Now |
|---|---|---|
| A handshake cost a listener 10 KB, mostly QUIC's probes of the MTU † | That the connection's packet size matters. The bulk is in datagrams, which find their own | No probes: 2.9 KB for a listener, and 5.3 for a dialler in place of 10.6 |
| A publisher on 1 Mbit/s kept 124 peers, and had no room for its roots † | That any node can afford 96 inbound peers | One for each 6 KB a second, and at least 12. A publisher counts an eighth of its uplink. Offers take at most a twentieth |
| Nodes had no peer for a minute | That a bootstrap answers. A starved node came as a feeler, and a full bootstrap refuses those before it names any address | A node that is alone comes as a visitor, and tries every 15 s, not 30 |
| Bootstraps sent 200 to 300 kbit/s of addresses | That a node with few peers lacks addresses. It lacked listeners with room | With a book that could fill the slots, the wait doubles. They fell to under 100 |
| A starved node dialled each listener again after 2 to 4 s | That only a failure is a reason to wait | Each answer doubles the wait, up to 16 s, or a minute for a node with three suppliers |
| Nodes behind NAT had about five peers, and used under half of their uplinks | That a punch can share the budget of dials. The search for peers took every token, and an introduction cannot wait | Punches have a budget of their own. **This seems the largest gain**: with it and the two changes for TCP below, 9186 went from 82 nodes not live at the end to 21 |
| A node with one peer made a dial in ten seconds | That a limit can fall freely. The first burst of 64 was being repaid at one a second | The debt is forgiven |
| Listeners sent 330 kbit/s of headers and 100 of statuses | That headers are small beside blocks. These blocks have 6 KB, five times a second | Two thin peers are asked for headers, not six, and statuses slow down. 130 and 45 kbit/s |
| Nodes took 48 stripes from parents that could not send 35 | That chunks straggle only by chance | Spare stripes take at most a twentieth of the link |
| In 9140 a node without UDP, on 1 Mbit/s, believed in 25 and kept 80 peers | That a full uplink shows. TCP repeats what is dropped, and the node sent too few chunks to see a queue | Its upkeep is sized for 1.5 Mbit/s, or twice what it has delivered in a second. It keeps about 40 |
| In 9037 nodes behind NAT and without UDP had five peers, each good for under 1 Mbit/s over lossy TCP | That all callers are alike. The others can punch holes | A third as many slots again for peers over TCP. The fewest that such a node had rose to 15 |
| Nodes of 9186 stayed in the relay because all their peers were behind | That the stream is the cheaper way. Its chunks take over three times the size of these blocks | Not if it takes twice their size and half of the uplink. In two takes 33 nodes were not live at the end, in place of 84 and 97 |

† These figures are from the messages of `852b4b6` and `8dc588c`, and were not measured again.

## What it gave

Each cell has p99 in ms, and the nodes that were not live at the end. Other work on the relay and the download landed between the columns, so not every difference is from this.

| World | At `87208ef`, not live | With the two changes marked † | At `df930d4` |
|---|---|---|---|
| 9097 | 268, **promise broken** | 3,704; 15, **promise broken** | 2,816; none |
| 9186 | 86, **promise broken** | ∞; 116, **promise broken** | ∞; 34, all of which had been live |
| 9078 | 335 | not run | 375; none |
| 9123 | 237 | 263; none | 241; none |
| 9128 | 372 | 746; none | 825; none |
| 9159 | 88 | 19,258; none | 16,655; none |
| 9171 | 260 | not run | ∞; 266 |
| 9037 | none | 426; 1 | 352; none |
| 9140 | 2 | 4,606; 1 | 5,464; none |
| 9041 | 5 | 3,968; 2 | 5,072; 3 |
| 9004 | 1 | 5,704; 1 | 15,520; 4 |
| 9079 | 2 | 4,907; 3 | 5,094; 1 |
| 9122 | 1 | 3,327; none | 2,011; none |
| 9075 | 4 | 562; none | 521; none |
| 9141 | 1 | 599; none | 645; none |

It costs nothing that we could find elsewhere. On 20 light worlds that had not failed, p99 changed by between −7% and +4% from `1f214d2` to `059d52b`, and 18 were close in place of 17.
On 300 nodes and 30 blocks, `tip-4000`, `tip-home`, `sybil-nat`, `sybil-restart` and `betrayal-in-reorg` kept within their limits. `one-honest-peer` took 269 s of its 313.

## What an attacker gains

- The slots for TCP go to whoever comes first, and are never evicted. An attacker that takes them all leaves the node as it was without them.
- Peers that deliver a little can lengthen the wait before an honest listener is dialled *again* to a minute. First dials, and addresses that failed, are not slowed.
- A node without UDP that has sent little searches at 1.5 dials a second once its first burst is spent, so it leaves an eclipse more slowly. No scenario measures that.

## Cross traffic that takes a whole uplink

In worlds 9122 and 9075 an uplink steps down while cross traffic that was drawn for its former rate goes on, which leaves it a twentieth.
The rules of feasibility bound each downlink, but only the sum of the uplinks, so these worlds count. The generator was left as it is.

## What failed

- **Counting peers over TCP as further capacity**, without keeping them from eviction. Each caller over UDP then displaced them, and 9037 still left a node behind.
- **Waiting longer before a pull** in world 9171, cut to 100 nodes, where queues hold 870 ms and 38% of the chunks that arrive are surplus. With limits about three times as long it was still 37%.

## Wrong guesses

- **That handshakes broke the promise.** Making them cheap, and keeping fewer peers, started the worlds with thin publishers. The nodes that stood still in 9097 had never been given an address.
- **That backing off would be enough.** It changed little until punches had their own budget.
