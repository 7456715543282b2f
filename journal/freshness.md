# Carrying nonces to the signer

A starting node must learn that some header was signed after it started. Dates could not show that (B08, B980), so it draws a nonce, and a header covers it.
This page is about the way there and back. [The protocol](../docs/protocol/freshness.md) has the rules, and [`internal/freshness`](../internal/freshness) the code.

The signer may be hidden, 4,000 nodes may ask at once, and any peer may lie. A header has 22 spare bytes.

## The options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| The signer answers each nonce | 4,000 signatures at once, a new signed type, and a route from every node to a hidden one |
| Flood the digests | A digest takes 37 bytes, but its answer about 1,000, and each of some 115,000 connections would carry one for each block |
| A window of open trees for each link, retired by an answer or a timeout | A liar fills the window in a few ticks, and a new nonce then climbs one hop for each block. With 400 peers the trees could take over a gigabyte |
| **One list of trees for the node, each holding all that waits** | |

Since a tree holds every waiting digest, an answer for one retires all earlier ones, and no relay tries again. Instead of dropping trees after a timeout, a node makes them ever more slowly while none is answered.
Trees go back along the way that headers came. Other peers are asked only when that has failed, so that one restart does not wake the network.

## Figures

All are simulated, with seed 1 unless stated. Blocks have 8 KB and come every 2 s. The lab's signer reads the challenge just as it signs; one that reads it earlier adds up to an interval.
The runs were at `bd62dfb1`, except the 30% Sybils, at `0c9da7e8`.

| Run | From the start until live, median and worst | From reaching the tip, worst |
|---|---|---|
| `restart-4000`: one node restarts | 1.99 s | 1.78 s |
| `restart-4000`: 3,998 restart together | 2.17 and 2.40 s | 2.12 s |
| 200 of 300 restart, with 2 KB every 100 ms | 0.40 and 0.72 s | none |
| `attacks/proofs`: 350 of 1,000 restart, and 30% drop, hold, pad and churn | 2.01 and 2.41 s | |
| `attacks/proofs-eclipse`: 90% drop; seeds 1, 2 and 3 | 10, 12 and 8 s; at worst 18, 16 and 16 s | |

The targets were 1 s and two intervals from reaching the tip, and 30 s among 30% Sybils.

| Cost | |
|---|---|
| The restart of 3,998 | 26 MB of digests and 146 MB of paths, without packet headers. That is 43 KB for each node, 1.5 KB for each connection, and 2.5% of all bytes in those 22 s |
| The restart of one among 4,000 | About 2,200 digests and 430 paths in the whole network |
| The echo, once all 4,000 are live | 47,600 digests in the first interval, then 8,500, 2,500, 910, 62, 19 and 1 |
| 100 Sybils that keep changing their digests | Each honest node sends about 75 digests and 25 paths a second, for as long as they go on |
| `tip-48`, p99 of tip lag with seeds 1, 2 and 3 | 334, 331 and 296 ms before (`62e90da9`), and 337, 337 and 295 ms after |

Three real nodes of `d759740e` were sent about 370 digests each in a minute, over QUIC and TCP. They banned nobody, and no connection ended.

## What failed

- **A long path used up the room for the short one.** A liar's 9 KB answer emptied a link's token bucket, and the honest answer 100 ms later was dropped. A path now goes only if it leaves as many tokens as it takes.
- **Echoes went on for over 20 s in 24 nodes.** A link that had not been asked kept its high count of hops after the nonce that earned it was settled. Each tree now records the hops of its own news, and settling lowers the rest. That also replaced two clocks on each link.
- **Eight peers at once was too few.** Echoes spent the burst, and the first block missed a quarter of a ring of 24. It is now 30.
- **Starting the search was not enough.** Among 90% droppers one victim in ten was not live after 50 s. Honest listeners were full, and the node booked seats that it never took, because its tip was fresh.
  Keeping them, trying bootstraps and keeping the peer that answers gave 30, 28 and 20 s at worst. Saying `starved` on every dial, and not only as a feeler, gave 18, 16 and 16 s.
- **Relays searched before they had asked their own peers.** Under `attacks/proofs` up to 200 of 700 nodes were searching at once. The 5 s now begin when a node starts to go round its peers. The gain at that size was not measured, and the worst start among 90% droppers rose from 18 to 24 s.

## What is left

- Anyone can keep the whole mechanism running, at the cost above. A node's paths and its digests are each held to about a twentieth of its link.
- A zero challenge does not tell an old signer from one that no nonce has reached.
- A retired key can still make a proof for a node whose finality has not passed the rotation.
- A heavier header that is invalid freezes the guess at the route, and the count of headers that starts a search, until the chain or finality passes it. Nonces then wait up to 5 s at each hop that has no peer which answered before.
- After minutes in which digests kept changing and nothing was answered, trees are 3.2 s apart until the first answer.
