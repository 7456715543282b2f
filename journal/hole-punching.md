# Hole punching

**Decision.** A node that nobody dials opens eight connections to others like it, on top of its other slots. Peers that have supplied it make the introductions.
[The protocol](../docs/protocol/peers.md#hole-punching) has the messages, and [host.md](host.md#dcutr-and-autonat) the sockets' side, which is libp2p's DCUtR.

Every figure here is simulated, with 70% of pairs able to punch, and is a trial: the rows have 1,000 or 4,000 nodes. "Without" is the same commit with the puncher switched off.

## The problem

With 85% of the nodes behind NAT, the other 15% sent every byte while most of the network's uplink lay idle. [More slots](scarce-listeners.md) had only softened that.
Among Sybils it is worse, since they can all be dialled: a node behind NAT had about 4 honest random peers of 16, and 5 near ones of 12.

## The design

Three ways to find a partner were weighed, and only the last was built.

| | Against it |
|---|---|
| Relayed addresses in the book, as in libp2p | They die with the relay's connection, cannot be tested cheaply, and would be a second kind of entry to poison |
| The dialler names whom it wants | It needs lists of nodes behind NAT, and the target must agree before it sends anything, which takes a round trip and a third message |
| **Both ends ask, and the introducer pairs them** | The introducer chooses, so it must be trusted little |

Since every introduction answers a request, nobody can make a node send a packet unasked, and the introducer tells both ends at once, which is the timing that NATs need.
It pairs peers whose round trips to it are alike, so about three punched peers in four are in the node's own region without any search.

## What it gains

`91badd3`, 60 blocks. Tip lag p50 / p99 in ms, the worst node's p99, and copies.

| | Nodes, seed | Without | With |
|---|---|---|---|
| `tip-nat` | 400, 11 | 363 / 492, 990, 1.25 | 197 / 335, 380, 1.23 |
| `tip-home` | 400, 11 | 268 / 347, 409, 1.21 | 267 / 350, 449, 1.21 |
| `sybil-nat` | 500, 11 | 365 / 577, 1,641, 1.26 | 222 / 357, 399, 1.28 |
| | 500, 12 and 13 | | 236 / 341, 492, 1.29 and 228 / 356, 438, 1.29 |
| `sybil-nat` with Sybils that only fill slots, poison, withhold and leech (20 blocks) | 300, 11 | 373 / 849, 7,287, 1.27 | 201 / 342, 352, 1.26 |

No pair was missing in any of these, and with punching no node went over 2.3 s without a fresh head. The Sybils introduce only allies, and pose as nodes behind NAT at honest introducers.
In the last row, where nothing marks them as failing until they are tried, they held 2 of a node's 8 punched slots.

At `3e92dc6` the relay still collapsed without punching. 300 nodes, 20 blocks, seed 2, p99 in ms:

| Punched slots | 0 | 4 | **8** | 16 |
|---|---:|---:|---:|---:|
| `tip-nat` | 9,754 | 333 | 327 | 330 |
| `sybil-nat` | 30,992 | 447 | 435 | 451 |

So the number hardly matters, and 8 leaves room for some to be hostile. There `sybil-sleeper` also went from 1,283 to 946 ms over all its blocks, and its longest eclipse from 7.6 to 3.3 s.

Nine light worlds with over half of their nodes behind NAT (7300, 7309, 7312, 7320, 7322, 7338, 7349, 7355 and 7358, at `4e01075`) gained little: p99 fell by 0 to 22% in eight.
The ninth collapses in some takes and not in others, with punching or without.

## What it costs

- **Sybils can now reach nodes behind NAT.** In `sybil-30` such a node has 34 hostile inbound peers where it had none, because a Sybil that has supplied anything may introduce four.
  They get only spare upload. On 300 nodes, seeds 11 and 12, p99 was 342 and 334 ms against 335 and 336, and copies 1.33 against 1.31. With the relay of `3e92dc6`, seed 2, p99 was 420 against 377.
- **Punched peers do not excuse a node from filling its random slots.** At first they counted as suppliers when it backed off from a full listener, and in `tip-nat` one node was left with 2 random peers.
  Leaving them out made that 6, for 1.6 times the dials and 1.28 copies in place of 1.23, at the same lag. We took the safer side. The first table is from before this change.

## Sybils use up the introductions

`sybil-nat` gave 350 ms on 500 nodes, and 633 on 4,000. A second run at that size (20 blocks, seed 9201) gave 666, with one node 12.9 s without a fresh head, and listed every node's peers at each block.
The lag of a node behind NAT followed the number of its honest peers:

| Honest peers | 0 to 2 | 3 to 5 | 6 to 8 | 9 to 11 | 12 to 14 | 15 to 17 |
|---|---:|---:|---:|---:|---:|---:|
| Pairs | 784 | 7,129 | 11,521 | 10,956 | 7,767 | 5,085 |
| p99 in ms | 5,479 | 1,796 | 669 | 541 | 451 | 426 |

On 500 nodes the Sybils are too few to keep honest nodes from the listeners. On 4,000 they held 85 of a listener's 122 inbound slots, and a node behind NAT had under 6 honest peers that can be dialled.
Punching should have made up for that, but after a minute it had brought only 3.8 honest peers. An honest node gives each partner 20 s before it asks that introducer again, while a Sybil asks again at once.
So nearly all who wait at an honest introducer are Sybils, and they take each honest request as soon as it is made.

Three remedies were tried on 1,500 nodes, with seed 9201. The figures are for nodes behind NAT at the end of the warm-up. The first row is on a somewhat older relay.

| | Honest punched peers that it dialled | Honest peers: 1st percentile, 10th, median | p99 of the next 10 blocks, ms |
|---|---:|---|---:|
| Before | 2.2 | 3, 5, 10 | 482 to 615, block by block |
| Pair those that have supplied the introducer with each other, and replace idle random peers while suppliers are few (`c3a0248`) | 3.5 | 4, 7, 13 | 601 |
| **Pair suppliers with suppliers, and also those that ask little with each other** | 6.0 | 6, 10, 18 | 455 |

The first remedy helps only nodes that are already well supplied, since a starved node has supplied nobody. The second took 55 more dials a node to gain 0.4 honest peers, and was removed.
The third keeps apart whoever has had four introductions in 20 s, or has been connected for under 5 s. In peace it changed nothing: `tip-nat` gave 334 and 338 ms against 333 and 339, and four worlds were within 2%.

On 4,000 nodes, at `7ce2531` with its later relay and DCUtR, the same seed and 20 blocks gave **514 ms**, and the median node behind NAT had 15 honest peers in place of 9 (report (`d759740e:results/relay/7ce2531/sybil-nat.json`)).
**The limit on eclipses is still missed**, at 11.5 s. The node with the worst lag had lived for 30 s on one honest peer, a punched one, which may not introduce. Some 350 dials in that time had brought it no other that lasted, and then it lost that one.
Letting a punched supplier introduce a node that has no other introducer might mend this, and has not been tried.

A Sybil that asks as seldom as an honest node, and keeps its connection, still gets its share of the introductions. No adversary in the lab does that.

## Wrong guesses

- That a pair need be introduced only once. Through real NAT, two nodes with one introducer never met: each was still dialling the other's closed port when the introduction came.
  The simulator showed the same as soon as it was given three nodes in place of 300.
- That an asmap leaves out what nobody announces. A real one gives such space to a neighbour, `127.0.0.1` and `10.0.0.1` included, so private addresses now bypass the map.
