# Streaming a block while it is built

All figures come from a shared machine at a load of 50 to 110. *Simulated* ones are trials and meet no row, unless they say otherwise: 200 nodes of the reference network, 20 blocks after 30 s, seed 1.

## The problem

At p99 of a whole block's 350 ms, 181 are the block crossing a 50 Mbit/s downlink, which is idle for nine tenths of the time. A sequencer knows most of a block long before it signs.
Sending that early leaves only the last bytes and the header. The price is more segments, writes that are later superseded, and work on blocks that may never be signed.

## The workload

A streamed block has the keys and last values of the whole one, so it is exactly as large. Every Zipf draw that hit a key again adds a superseded write *on top*. The other reading of
"overwrites with repeats" is a smaller diff, which would have flattered the copies. Superseded writes within one segment are dropped before it is signed. The rest cost
2% of a block at 23 million keys, and 4 to 8% at the 100,000 of a simulated run, the more the smaller the segments.

Lag counts from when the sequencer learns the last bytes. The simulator charges it for coding those, joining the block and finishing the root.
Real runs of the lab prepare those beforehand, and so leave out about 1 ms before the last segment and 5 to 10 before the header. `tessel devnet --stream` leaves out nothing.

## When to cut

First guess: a segment every 100 ms. It met the lag at once, and missed the copies. Simulated, on a draft of the relay in which small segments needed fewer chunks:

| Cuts | Segments | p50, p99 in ms | Copies | CPU of the simulation, s |
|---|---|---|---|---|
| whole blocks | 4 | 233, 331 | 1.26 | 34 |
| every 400 ms (an earlier draft) | 5 | 114, 182 | 1.31 | 44 |
| every 200 ms | 10 | 99, 172 | 1.39 | 52 |
| every 100 ms | 20 | 93, 156 | 1.44 | 62 |
| every 50 ms (an earlier draft) | 40 | 86, 151 | 1.52 | 72 |
| **halving the time to the deadline**, at least 50 ms apart | 8 | 87, 154 | 1.35 | 43 |
| the same, **100 ms** | 7 | 91, 156 | 1.35 | 44 |
| the same, 200 ms | 6 | 94, 160 | 1.34 | 41 |

No steady period meets both 180 ms and 1.35 copies. The wrong assumption was that all segments are equally urgent. Only what has not arrived at signing matters, and a sequencer
nearly always knows when that will be. So each cut waits for half of the time that is left, or for a full segment: 229, 228, 228, 173, 89, 54 and at signing 89 KB. Whatever a
segment took to fill, it has as long again to arrive. Without a deadline, or past it, the cuts are steady. Under jitter the lab gives the sequencer only the earliest time.

Once every segment needed 32 chunks, small ones cost more still: 1.51 copies at a steady 100 ms against 1.33 with the deadline, and 1.23 whole.

Very small segments buy nothing. On history blocks (76 KB on average, 40 blocks), by the least that is cut early:

| | whole | 16 KiB | 32 KiB | 64 KiB |
|---|---|---|---|---|
| p99, ms | 179 | 141 | 141 | 145 |
| Copies | 1.52 | 2.00 | 1.81 | 1.69 |

The default is 48 KiB, which is 8 ms of a 50 Mbit/s link, and the most that leaves a full block's cuts as they are.

Not built: holding back the hottest keys until signing. It could save at most the 2 to 4% that is superseded, and would add those keys to the last segment, where bytes are dearest.

## On the relay as it landed

One simulated run of `stream-4000` at its full size (092ed9e, seed 12) gave p50 95 ms and **p99 169 ms at 1.33 copies**, with no missing pair. The sequencer's node sent 11.6 copies.

Simulated, 300 nodes, seed 11, one run each, at 0a9e2be or a few commits later.

| | Blocks | Streamed: p50, p99, copies | Whole |
|---|---|---|---|
| The reference network | 60 | 86, **154**, 1.33 | 201, 335, 1.26 |
| The same with the last 25% late | 60 | 118, 194, 1.32 | |
| The home network | 30 | 96, 158, 1.36 | |
| 30% Sybils | 30 | 110, **441**, 1.50 | 283, 953, 1.36 |
| Links that fall to 8 Mbit/s, those alone | 40 | 258, **820**, 1.36 | |

Real, 8 processes on shaped links on one machine that was short of CPU, 15 blocks: p99 was 152 ms streamed and 318 whole, at 1.70 and 1.39 copies, and 196 and 137 ms of CPU a block.

**Thin links missed their 600 ms by the abandoned block alone.** Without it their p99 is 336 ms, and with it 817 (200 nodes). One block in fifty is more than 1% of pairs, so it sets the p99.
We read "begun again" as another full block, learnt in the half interval that is left. At 1.35 copies that is 1.4 s of an 8 Mbit/s link, of which only one second lies before signing.
Two things were tried on 30 blocks, where the figure was 844 ms. Cutting the first segments sooner (100, 200, 400 ms) gave 771, for 0.02 more copies of every block.
Recalling the abandoned attempt's queued chunks as well gave 772, as they have nearly all left by then. Neither was kept, and we concluded that only fewer copies would get there.

That was wrong. The link stood idle while the new attempt filled its first segment, and 100 ms was still too late. Only a block that is begun again is now cut early, at 50, 100, 200 and 400 ms,
so other blocks pay nothing. And it is the receiver that knows which abandoned chunks it still waits for, so it tells its parents to drop them.

| 100 nodes, 40 blocks, seed 1 | Before | Early cuts | And dropping | And one spare stripe instead of three (not kept) |
|---|---|---|---|---|
| p99 of the thin nodes, ms | 767 | 645 | 599 | 510 |
| Copies | 1.31 | 1.31 | 1.31 | 1.24 |

At its full size `stream-thin-link` then gave **561 ms** at 1.30 copies (simulated, seeds 21 and 31).

## Signing schemes

Real, medians: making an Ed25519 signature takes 39 µs, checking one 91 µs, and hashing a link of a chain 0.2 µs. Only the first scheme was built; the others are reckoned.

| Scheme | A node checks, for a full block | Why not |
|---|---|---|
| **A signature for each segment**, over the root of its chunks | 7 signatures: 0.6 ms | chosen |
| A signature for each chunk | about 250: 23 ms, and 448 for the key to make | forty times the cost, to save a proof of 120 bytes |
| Each segment names the hash of the last, and only the header is signed | 1 | Nothing is authentic until the header. Relays would pass on whatever anyone sent, which is all that an attacker needs |
| The first is signed, and each names the hash of the next | 1 | The next is not known yet, so each would wait a whole period, the last included. One that is lost blocks the rest |
| Keys from a hash chain, disclosed later (TESLA) | 1 | It needs synchronised clocks, and a chunk cannot be checked, nor so relayed, until its key comes |
| One-time hash-based keys, each named by the last segment | 1, and hundreds of hashes | Kilobytes in every chunk |

A chain could save 0.5 ms a block, of about 150. The signature's real cost is its 64 bytes in every chunk, 1.5% of a streamed block. It buys a chunk that can be checked and relayed
alone, by a node that joined a moment ago.

## Applying writes speculatively

The state applies each segment's writes to a version that no reader sees, and notes each key's latest value. The signed diff builds on that version only if it writes **every key**
that was speculated; its writes with other values are then applied as usual. The result is the diff's own whatever was streamed, so the state need not know attempts from blocks.
A matching root would not do: a sequencer could sign the root that its stream leads to and its diff does not, and nodes that fetch would split from those that listened.
The sequencer keeps its own root with the same store, so sealing costs it only the last writes too.

Real, the store alone on 1 GB of state and two cores, medians of 8 blocks, in ms of CPU (`onenode parts`):

| Passes | 1 | 6 | 11 | 19 |
|---|---|---|---|---|
| In all | 75 | 90 | 95 | 100 |
| The last, with a tenth of the writes | | 9.6 | 9.3 | 9.1 |

A pass costs as much as 70 to 140 more writes, and the simulator charges 250. Joining a full block takes 2.8 ms more, on every node's path.

What we had not thought of:

- **The cleaner starved.** It stood back while a block was being applied early, which on a streamed chain is always. It now cleans the speculative version, and the block brings that in.
- **A sequencer that never signs writes garbage for ever**, since nothing is trimmed until the head moves. So 4 MiB are applied to one head, over all attempts.
- **Every pass leaves undo records**, which reading the past must walk. With 1, 7 and 20 passes a block, a proof 31 blocks back took 0.3, 1.4 and 3.2 ms, and a snapshot chunk 60 blocks back
  38, 56 and 76 ms. The undo log was 86, 104 and 112 MB. Answers at the head are not affected. This too speaks for few segments.

## Faults

`tessel-lab swarm --stream` and `audit --bad-signer --stream` hold the bad cases. Each was seen to fail on a broken state: the swarm on one that showed speculated writes,
and the audit on one that built on a key which the diff lacked.

The first streamed audit of a devnet failed by its own fault. A reorg as deep as finality allowed took longer to sign than the interval, so its first block was certified 20 ms after
its last was signed. A node heard the certificate first and refused a query, as it must. The audit's rule for statuses allowed that, and its rule for queries now does too.

Of the swarm's first 300 streamed seeds one failed, also by its own fault. Seed 100 reorganised 320 blocks from genesis, 12 MB, and left a 1 Mbit/s link 118 s for that and the chain.
The node used 84% of its link and did not finish. The streamed blocks are 13 times the size of the other scenarios', so scenarios that allow such a reorg were given 4 Mbit/s.
The independent check found that too lenient, as promise 5 holds for the thinner link. They have 1 Mbit/s again, and 96 s more to heal: seed 100 recovers in 164 s.
The next 150 seeds passed.
