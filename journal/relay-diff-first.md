# Getting the diff before the block

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Decision.** The diff comes first in the payload, and the relay hands over whichever of its chunks have come, twice a block. Nothing is done to make them come sooner.
[block-in-parts.md](block-in-parts.md) has the state's side.

All figures are simulated, on 600 nodes of the reference network, p50 / p99 in ms.

## The problem

The p99 is a 50 Mbit/s node in Singapore. Its chunks are all at its door some 90 ms before the last is through it, and only then did it spend 28 ms on the state root.
The order in that queue is free, and half of the block is body, which the root does not need. We had [put this aside](relay-design.md#where-the-tails-time-goes)
as needing two codes. But the code is systematic, so 33 of the stripes *are* the diff.

## The whole diff first

A thin node subscribed to all 33, and asked its parents to hold back 18 of the others until the diff should be through (21426b9, which is in the history but was never in the tree).

| Seed 1 | | What we saw |
|---|---|---|
| As it was | 250 / 382 | |
| Thin nodes prefer the diff's stripes, and hold others back | 271 / 382 | Up to 13 of the 33 were not on offer in time. The source deals stripes in order, so the high ones had poor trees |
| and the diff is first in the payload | 255 / 385 | All were subscribed, and five to ten of them were still among the last to come |
| and every node prefers them, by 40, 80 or 150 ms | 260 to 283 / 382 to 385 | Still about five, and the median suffers |

Almost no node ever had its diff early. Any 64 of 128 is quick because each node skips the stripes that are doing badly. Ask for 33 particular ones, and the slowest of 33 decides.

## Any of the diff first

Those traces also showed that a node has 70% of the diff in clear 25 ms before the end, with no preference at all. And writes can be applied in any order.

| Seeds 1, 2, 3, with an assumed cost for each part | | | |
|---|---|---|---|
| As it was | 250 / 382 | 247 / 382 | 265 / 379 |
| **What has come is applied at the 44th chunk, and at the 58th** | 245 / 364 | 220 / 360 | 248 / 357 |
| and every node prefers the diff's stripes by 30 ms | 251 / 363 | 237 / 357 | 269 / 364 |
| by 60 ms | 250 / 358 | 227 / 361 | 257 / 357 |

So the planner stayed as it was. With the measured costs, and chunks in datagrams (seeds 1 and 2):

| Passes at the chunks numbered | none | 48 | 52 | **44, 58** | 48, 60 | 36, 52, 61 |
|---|---|---|---|---|---|---|
| p99 | 367, 368 | 349, 347 | 345, 344 | **347, 341** | 345, 347 | 345, 340 |

One late pass would do here. We kept two, so that a slower machine starts in time. Where every node has one core, which also has to relay, they take p99 from 506 to 456 ms (300 nodes), and a third pass at the 16th or 24th chunk adds nothing.

A chunk begins in mid-write. We thought of guessing the boundary from the length fields, which a value full of zeros would defeat. Instead each leaf signs where its first write starts, for 2 bytes.

## Wrong guesses

- That the gain needed the diff to be *complete* early. Partial work was simpler, needed no change to routing, and helps wide nodes too, which idle while they wait for stragglers.
- That the stripes were alike. They differ by over 100 ms within one network, and the differences last.
