# Applying a block before it is whole

"Shared" is the 32-core Xeon at a load of 10 to 28, with four cores kept free; "quiet" is the EPYC. All is on 3 GB of state, with full blocks and seed 1.
The runs are in `d759740e:results/state.md`.

Excerpts of a diff have since given way to [the writes of segments](streaming.md#applying-writes-speculatively), which may be superseded. The passes are the same.

## The problem

From its last chunk until it answered queries, a block took 28 to 40 ms, in every node's lag. Under 20,000 queries a second, either that grew or the queries waited too long.

## Tuning gave a fifth

The profile is flat: reads from the page cache are 28%, buckets 20%, walking and copying pages 20%, and hashing 14%. A trace of the four cores showed the rest: a goroutine for each task
and each join, handed out by one more, which could be off its core for milliseconds while others had nothing to do.

| shared, alternated block by block, about 9754df0 | a block |
|---|---|
| a goroutine for each task, in a real node (18 blocks each, means) | 21.9 ms |
| the block cut up beforehand, and a worker for each core | 20.8 |
| two workers more than cores | 19.4 |
| later: none more against **one more** (15 blocks each); under queries (12 each) | 18.5 and 17.7; 21.5 and 18.4 |
| the store alone: pages fetched as the recursion meets them, against **a level at a time** (80 each, medians) | 18.3 and 17.3 |

Two more would take every thread that the network has. A worker that waits for the disk hires another, so a state that is not cached is no slower: 77 to 110 ms against 83 to 97.
Collecting garbage half as often (`GOGC` 200 while live) costs 50 to 100 MB, and leaves the collector 7 ms of CPU a block.

| not built | why |
|---|---|
| Compute the root first, and write the new tree after publishing | It takes a fifth off the path and adds to the CPU, and queries would need a second way to read |
| Change pages in place when no reader holds them | It saves the copying and the collector, a fifth of the CPU. But that a version never changes is what makes readers, rivals and checkpoints simple |
| Map the files in place of reading them | The whole state would count as resident, and a first touch costs more than a read |
| Allocate the block log's space beforehand | A megabyte with its fsync took 1.4 ms appended, 1.3 allocated and 1.4 over zeros (shared) |

## Not waiting gave the rest

The cores are idle while a block downloads, and most of its diff has by then come in clear. A diff writes each key once, so its writes can be applied in any order.
The relay hands over runs of them, twice a block, and the state applies those to a version that nobody sees. When the block is whole, only the others are left.

Nothing is trusted. The runs must turn out to be disjoint runs of whole writes of the real diff, byte for byte, or the work is dropped. The root alone would not do:
a sequencer could sign the root that its chunks lead to and its diff does not, and nodes that fetch the block would then split from those that decode it.

| the store alone, medians: wall (CPU), ms | whole | 70%, 30% | 70%, 10%, 20% |
|---|---|---|---|
| shared, 4 cores, 5109600 | 17.5 (64) | 12.8 + **6.3** (68) | 13.2 + 2.6 + **4.6** (70) |
| quiet, 4 cores, 8a37283 | 30.5 (77) | 24.1 + **11.1** (76) | 23.9 + 4.7 + **8.9** (80) |
| quiet, 2 cores | 38.3 (71) | 31.4 + **15.9** (66) | 34.0 + 5.5 + **12.6** (72) |
| quiet, 1 core | 68.7 | 44.7 + **17.7** | 45.9 + 8.8 + **15.1** |

A pass costs its share and about 6% of a block, which is what the simulator charges. In a real node the last pass is now about as long as the fsync beside it, so the disk decides.
From whole to answerable fell from a median of 27 to 35 ms to 7 or 8 (quiet, three runs each). On one core the first pass, begun at the 44th chunk, is not over in time, and it was still 54 (shared).

On the idle machine four cores did the work of two and a half, where on the busy one they did that of 3.7. We suspect a kernel that packs threads onto few cores while a machine is quiet, and did not prove it.

## Queries

A query costs 68 µs in a node: 17 waking threads, 18 on its socket, 14 in the state and 8 in JSON. We planned an event loop to save the wake-ups, and then saw that it would not help.
While a block has the cores no thread sleeps, so nothing needs waking. What matters is how long queries wait.

If they wait for *H* ms and then drain at three times their rate, those of 1.5 (*H* − 10) ms in every 2,000 take over 10 ms. At 20 that leaves a quarter of p99's allowance for all else,
and the wait was often longer, because it was timed by the quicker of two blocks. At 15 ms, by the median of three, p99 was 5.9 ms and the block moved by 1 to 3 (shared).
With most of a block applied beforehand, the wait is only the last pass, the block does not move, and p99 is 5.0 to 5.7 ms (quiet).

## Wrong guesses

- **That the work had to get cheaper.** It only had to start sooner. An [earlier note](one-node.md#the-state-fewer-reads-and-hashes) put that at 3 ms, thinking only of reading ahead.
- **That as many workers as cores is the right number.**
