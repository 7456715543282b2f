# Choosing peers

**The problem.** With three bootstrap addresses, 4,000 nodes must each find a dozen close neighbours within half a minute, while 30% of the
nodes try to be all of them. Every figure here is simulated, with seed 1 unless it says otherwise, and was taken while the code was changing:
compare figures only within one table. `d759740e:results/sybils.md` has the final ones.

"Honest of 16" is the mean number of honest peers in a node's 16 random slots, and so on. With half of the honest behind NAT,
54% of the nodes that answer are honest, so a fair draw gives 8.6 of 16.

## Inbound slots: a public lottery

An attacker with 30% of the *nodes* can make 99% of the *dials*. If a full node evicts for every newcomer, honest connections are churned out of
every honest node, are dialled again, and end up at a Sybil, which never evicts. Protecting the old and the useful does not help against
Sybils that were there from the start and serve well.

What an attacker cannot multiply is addresses. So each pair of addresses has a public number, diallers pick their best pairs, and full listeners keep
the best. A node that needs 16 connections out of thousands has a top number for each; one that dials everybody has it for few. BitTorrent ranks
connections like this to stop churn. Two things are ours: a subnet has only eight tickets, so owning one buys no search for a good number;
and a quarter of the random slots ignore the lottery, against an attacker who rents addresses to suit one victim.

| Step (900 Sybils besiege 20 nodes) | Connections that a victim loses each second, during the attack |
|---|---:|
| always admit, evict the lowest number | 130 |
| a caller with the lowest number waits its turn (one a second) | 65 (most are the Sybils' own hanging up) |

**A wrong guess:** that a node knows its own address. It learns it from peers, and sleepers that all told the same lie won the vote, which spoiled
the node's lottery numbers, which got it refused by honest listeners, which gave the liars more of the vote. One node in a hundred ended with no
honest random peer. Bootstraps now outweigh all peers in that vote: 5.5 honest of 16 became 7.1 (1,000 nodes).

**What it costs:** preferring high numbers lets a poisoner name only allies with high numbers. When the lab's attacker learned that, honest of 16 fell
from about 6.2 to 5.5, even though honest answers had just begun to favour high numbers too.

## Whose addresses

A Sybil's answer is all Sybils and an honest node's is a fair sample at best, so each hop of gossip takes the hostile share from x to x + (1−x)x:
46%, 71%, 92%. A bootstrap is visited by everyone, so its sample alone is fair. Hence hearsay is never passed on, each bootstrap's lineage has an
equal chance, and a bootstrap's own words weigh three times what is learned onward. The book is one sorted slice and a weighted draw, not Bitcoin
Core's buckets: at 4,096 entries a scan is cheap, and weights say directly what buckets achieve by accident of hashing.

A uniform sample of "everyone met so far" makes the first nodes of a launch everyone's peers. For its first minute a node names addresses in turn.

| Inbound peers | p10 | p50 | p90 | p99 |
|---|---:|---:|---:|---:|
| uniform (4,000 nodes) | 3 | 19 | 69 | 96 |
| in turn, and at most 30 near callers (2,000 nodes) | 8 | 23 | 56 | 76 |

That is better and still not even. One random slot is redrawn about every ten minutes, which should wear the rest down; we have not measured it.

## Near peers

Asking near peers for their near peers cannot find São Paulo from Virginia. Asking *any* peer for those of its peers that are as far from it as
the asker is can (the idea is Meridian's). With that, 4,000 nodes had at least 11 peers in their own region 12 s after the first one started, and 22 s with half behind NAT.

**It failed under attack.** A Sybil's hints are Sybils, who are then the nearest peers and give the next hints.

| Sleepers, before they turn | Honest of 12 near |
|---|---:|
| hints only (600 nodes) | 0.7 |
| 8 slots for addresses drawn from the book and measured (400 nodes) | 4.4 |
| the same against the later, stronger poisoner (1,000 nodes) | 3.2 |

The draws cost about 60 more handshakes at the start, and none later.

## After a betrayal

Sleepers hold four fifths of a NAT'd node's near slots when they turn, so the tail is the nodes left with three or four honest peers, all far away.

| 1,000 nodes, p99 in ms | That block | Five blocks later |
|---|---:|---:|
| three failures lose a slot | 2,546 | 1,377 |
| the source uploads twice as much | 2,833 | 1,582 |
| own address defended; one failure is enough when six peers fail together; hints only from peers that deliver | 1,647 to 1,828 | 818 to 928 |
| and listeners then keep whoever delivers, whatever its number | 1,506 | 693 |

The last step came from seeing honest near peers *fall* again, from 9.1 to 8.1, after the recovery: fresh Sybils with better numbers were evicting them.

## The relay under siege

The first relay collapsed when Sybils also subscribed to and pulled everything (p50 5 s at 600 nodes). Standings, in [relay.md](../docs/protocol/relay.md), cured that.
What was left was a uniform 300 ms, and we blamed the source, three quarters of whose chunks were swallowed. We were wrong.

| `sybil-30`, 800 nodes | p50 | p99 | Source's copies | |
|---|---:|---:|---:|---|
| as it was | 605 | 703 | 8.6 | |
| source's budget times four | 644 | 762 | 26 | |
| and faster pacing, and near callers served first | 552 | 687 | 30 | |
| and faster pacing, and stripes forced on outbound peers | 633 | 755 | 29 | |
| up to 20 more spare stripes for nodes that often pull | 788 | 971 | 9.7 | honest uplinks were the scarce thing |
| revoke the newest stripe and not a random one; level more slowly | 501 | 639 | 8.2 | kept |
| grace of at most 60 ms once neighbours break their word | 515 | 603 | 8.8 | kept |
| both kept changes (seed 2) | 472 | 579 | 8.3 | |

Chunks were expected at 250 ms and blocks were complete at 510: every newcomer took a random stripe from somebody, and so cut a tree at its root.
Separately, Sybils that dropped 40% of chunks stayed in good standing for ever (p99 1,043 ms at 500 nodes); charging for the share skipped gave 590 at 400.
None of this moved `tip-4000` (388 against 390 ms) or `tip-lossy` (601 against 601) at 400 nodes.

None of that was the main cause, which is in [relay-rumours.md](relay-rumours.md).

## Escape

A node cannot tell an eclipse from a halt, so scouts only say hello, stay only with a node that claims more, and displace nobody until they have delivered.
The first version left victims of `sybil-restart` stuck, for five separate reasons:

1. Scouts redrew addresses that they had just tried.
2. A trial of 3 s ended before the download had asked the scout for anything, or in the middle of its first block.
3. Each new hostile caller took a turn at the most urgent block, while the one honest peer was given later ones.
4. Replaying saved blocks at the start counted as a fresh head, so the node waited most of a minute before troubling its bootstraps.
5. One far peer carries about 400 KB/s, less than the chain grows. Finding *an* honest peer is not enough, so the search keeps its pace until there are six.

In a halt a node makes about 160 hellos in the first minute, ever more slowly, and loses no peer.

Fresh seeds then showed two more, which seed 1 had hidden:

6. The search had slowed to two nodes a second, since trials grew longer the longer the node was stale, and it drew from a book that was almost all hostile.
   A node with one supplier now scouts the addresses that the supplier names. The slowest victim went from never to 26 s.
7. On a path slower than the chain the head never moved at all: new blocks' chunks have priority, and filled it. A starved node that is behind now declines them.
   That also took `one-honest-peer` from 267 s to 244.

We had also believed that `one-honest-peer` was met. Seed 1 puts the honest peer in the victim's own region; from any other, one QUIC connection at 0.1% loss is about as slow as the chain. That took a [detour](history-in-datagrams.md).

## Bootstraps can be knocked to death

One seed of `tip-16000` (202, simulated, 625108d) left 13,514 nodes with no peer for the whole run. Its three
bootstraps all had 100 Mbit/s. A node with no peers knocked about once a second at first and every 10 s for ever, and
each knock costs the bootstrap a 10 KB handshake, so every answer came after its caller had given up. We first guessed
islands that never merged; counting the nodes with no peers at all showed otherwise. The wait now doubles, up to 30 s.
On the same seed the queue drains after 20 s and everyone joins. The price is that a node whose bootstraps were all down
may notice their return up to a minute or two late. The simulator did not yet drop a handshake from a full queue, so a real
bootstrap would probably have let some through.

## A dead book kept a storm going

The flood test failed one run in six under the race detector: two nodes with a stopped chain and 300 dead addresses had 134
dials in flight between them, and went on so for ever. After 64 unanswered dials in a row a node now keeps 16 in flight, until
one is answered. The test is unchanged, and passed 16 runs of 16.

## How many honest links are left

We suspected that lag under attack came from honest nodes, above all those behind NAT, being short of honest links. It does not.
1,000 nodes, `sybil-30-own`, seed 13, `49c48b8`, 80 s after the start; mean, and in brackets the least, p10 and p90.

| Honest peers of | In all | Of 16 random | Of 12 near | Inbound | In its region |
|---|---:|---:|---:|---:|---:|
| a node behind NAT | 21.8 (15, 19, 25) | 11.1 | 10.7 | | 12.2 (6, 10, 15) |
| a reachable node | 65 (29, 50, 79) | 10.9 | 10.7 | 43 (7, 28, 57) | 35 (11, 20, 47) |
| the sequencer's node | 57 | **6** | **6** | 45 | 31 |

Inbound load is uneven by a factor of two between p10 and p90, and Sybils fill what is left of the 96 slots. The node that stands out is the sequencer's.
Everyone starts with five or six honest random peers and replaces those that fail, but nobody ever supplies the sequencer's node, so nobody fails it,
and it kept its first draw for the whole run: 2, 4, 6 and 9 honest of 16 in four runs. Those are the peers that it seeds.

## Renting addresses

In `attacks/rented.yaml` half of the Sybils take a fresh address, subnet and identity about every 20 s. That sheds their doubt, which is what stops a Sybil
from displacing one caller a second at every full node. The callers that go are those with low lottery numbers: the near peers that came by hints.
At 1,000 nodes (seed 13, `0474242`) p99 was 677 ms against 661 without renting, but the worst node had 1,249 against 691, and one NAT'd node in a hundred had no honest peer in its region.

Two guesses at a cure changed nothing. 600 nodes, `7891efb`, seeds 13 and 14:

| | Honest of 12 near, behind NAT | p99, ms |
|---|---:|---:|
| as it is | 8.9, 8.6 | 573, 549 |
| strangers that fail do not count as a betrayal, against a peer that has served | 8.7, 8.7 | 574, 693 |
| and under attack a drawn peer does not replace a hinted one that is on probation | 8.7, 8.4 | 548, 644 |

Counting why connections ended then showed that more of the near peers that deliver are lost to the listener's eviction than to any choice of the dialler's.
That is the price of always admitting a newcomer, and we left it. Once the relay withdrew broken stripes at once (`49e2e50`, seeds 61 and 62), the harm was gone anyway:
10.8 honest of 12 near, p99 414 and 406 ms, and the worst node 462.

## A healthy catch-up looked like an eclipse

Replay moves the head in windows, at least 5 s apart, and 4 s without a fresh head start a search. A node with 6,000 blocks to fetch began 13 searches in 98 s,
and a window at full size lasts minutes. The head now counts as fresh while more than eight saved blocks wait for the node's own replay: no searches, in the same time.

## The list, on real processes

Twelve `tessel node` processes in a network namespace, with the kernel's own NAT in front of one and all UDP dropped for another, neither of which was told (`9759fa3`).

| Tried | Seen |
|---|---|
| Behind NAT | 10 outbound peers, at the tip, 1,128 chunks sent in 25 blocks; says `unreachable`, and `doctor` names the address that peers see |
| UDP dropped | 5 peers each way, all TCP; at the tip, 1,118 chunks sent; says `reachable` |
| A hidden sequencer with two pins | Not among a third node's peers. A third pin was added and the first two killed, and the chain went on |
| The sequencer stopped for 40 s | A search within 8 s; 19 dials, and no peer lost to it |
| `kill -9` of every node but the sequencer's, and a restart with no `--bootstrap` | All at the tip within 15 s; an operator's ban was still there |
| A group file | Shown by `tessel peers` |
| Five nodes on IPv6 alone, the sequencer hidden and pinned at both ends | At the tip, grouped by /32, over QUIC and TCP; a third node knew three addresses, not four |

Port mapping has never met a router.
