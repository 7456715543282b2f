# What the source sends, and to whom

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Decision.** Each stripe has one lasting root among the peers that the source chose, and on a thin uplink roots are served before subscribers.
The source uploads more while its peers' offers show that they are starved.

All figures are simulated, p50 / p99 in ms, and were taken while the code was changing: compare them only within a table.

## Roots first

The source used to serve its subscribers in turn, and hand the stripes that they left uncovered to whoever was cheapest, afresh for each
block. On a gigabit that hardly matters. We tried other links only because real sequencers will have them. 300 nodes, seed 1:

| Source | 1 Gbit/s | 100 Mbit/s | 50 Mbit/s, in Singapore | 1 Gbit/s, and all nodes 4 ms apart |
|---|---|---|---|---|
| As it was | | 434 / 595 | 860 / 1,051 | 142 / 176 |
| With the boost below, and nothing else | 236 / 386 | 616 / 779 | 915 / 1,080 | 146 / 221 |
| One copy of every stripe before any second | 237 / 391 | 424 / 536 | 750 / 882 | 136 / 162 |
| and no subscribers at all on a thin link | | 510 / 629 | 763 / 899 | |
| **and the first copy always goes to the same peer** | 256 / 385 | **349 / 442** | **471 / 586** | **108 / 133** |

The order alone got 64 different chunks out in 128 ms in place of 195, and bought little. Who had the first copy changed with
every subscription, so on a thin link each tree's root kept jumping by 200 ms. Lasting roots were the larger gain. The source also
offers its stripes for the time when the roots have been served, so on a thin link hardly anyone subscribes, and it sends 2.4 copies.

How roots are dealt made no difference that we could see (ignoring distance, ignoring uplinks, never moving one: 428 to 460 at 100 Mbit/s).
A claim of a wide uplink counts only up to 100 Mbit/s, or Sybils would be dealt most of them.

### But not on a wide link

On a gigabit the roots took the first 17 ms, for 16 peers of which three were wide, while a hundred others waited. How soon the last node starts to download depends on how fast the number
of copies grows, and not on how many of them differ. 1,000 nodes, chunks in datagrams, seeds 1 and 2:

| | | |
|---|---|---|
| Roots first | 243 / 368 | 258 / 370 |
| **Everyone in turn, the widest first** | **214 / 363** | **219 / 362** |
| Wide peers get three chunks before anyone | 216 / 361 | 218 / 364 |
| Far peers first | 220 / 362 | 229 / 358 |
| Thin peers may subscribe to one stripe only | 213 / 363 | 222 / 362 |
| Roots first, and dealt by claims of up to a gigabit | 251 / 371 | 248 / 373 |

We took the simplest. It was also 2 to 39 ms better under `sybil-30` (500 nodes, 8 seeds). At 50 Mbit/s it was worse, so roots still go first where they take over 50 ms.

## When the first hop swallows

Nobody ever delivers to a source, so it cannot learn which peers are honest. Under `sybil-30` about a third are, and only 70 to 80
different stripes get past them. That is just enough, until one root is lost.

| Signal for uploading more | Verdict |
|---|---|
| Peers pull from it late (the first) | Blind. Starved nodes subscribe to rebuilt chunks and stop pulling: at 4,000 nodes it was silent through blocks of 850 ms |
| Peers say *done* late | Always on. They do not tell a peer that is done already |
| Test peers by who passes chunks on | Not built. Sybils can form cliques that behave towards the source exactly as the honest do |
| Peers count the stripes that reach them unrebuilt | Not built. It needs new fields, and one liar among a node's parents hides the shortage |
| Peers' offers show the block taking 220 ms more than the links explain | Works, but 1% loss looks the same, and cost the source 9 to 11 copies for nothing |
| **and the last half of the stripes far later than the first** | Kept. Loss makes all stripes late; swallowing only the last |

More upload is not free. Left on in peace, 20 copies made 1,000 nodes *slower*, 309 to 337 at the median against 266, since every chunk waits behind more
others. So it grows by a quarter a block and eases off again, and more slowly after each relapse.

Two smaller changes came with it. Callers now share 60% of the budget and not a third, in the same turn as the rest (without leeching,
700 nodes, two seeds: 314 / 433 and 321 / 428, against 336 / 490 and 341 / 460). And the source takes receipts from all its peers. In small networks it had
underrated its uplink by luck of whom it dialled: over 12 seeds of `tip-48`, the mean went from 289 / 407 (worst 523) to 229 / 363 (worst 371).

| 500 nodes, seeds 5 and 6 | Before all this | After |
|---|---|---|
| 70% Sybils | 917 / 1,315 and 703 / 918 | 340 / 449 and 387 / 469 |

## A sudden famine

Growing by a quarter a block is too slow when sleepers turn. At full size (`sybil-sleeper`, seed 21, ab0fa20) the median stayed near 950 ms for seven blocks, and the limit was
missed by more than before: 1,059 ms. Offers lag by two blocks, the budget took six to grow, and honest peers then had to subscribe to it. Our trials on 500 to 700 nodes had all passed, since
there the source has twice the honest callers.

So when three of its chosen peers finish one block over 360 ms late, the source pushes three more copies of every stripe, unasked, in the very next, and fewer in each of the 16 after.
The same seed then gave 612 ms. On small networks it seldom fires, and made no clear difference. Nor did letting a node move any number of stripes that its parent only rebuilds, which was dropped.

Both signals listened only to the peers that the source chose. With 70% Sybils it sometimes drew two honest ones, where three must complain, and then it never uploaded more: 5 of 14 runs
on various commits had a p99 of 1.6 to 5.8 s, and that was the cause in the one that we traced. Our earlier figure for 70% came from lucky seeds. Now callers count too, if a twentieth of all peers is 600 ms late or still pulling:
395 to 494 ms on six seeds (500 nodes). The price is that six connections can make a source upload more, where it took three of its own choosing. At 90% p99 is 0.8 to 12 s.

## Wrong guesses

- That a thin source needs a smaller budget. It needs an order, and honest offers.
- That ignoring the top eighth of many witnesses was safe both ways. At 70% Sybils more than seven eighths reported late, and the estimate fell to
  43 Mbit/s (p99 2,146). Falling now takes all but two. At 90% Sybils they still manage it.
