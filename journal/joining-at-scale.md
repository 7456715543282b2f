# Joining and restarting at full size

A full-size state has 300 GB, and no disk that we have holds one. So `bench/scale` makes smaller ones that each have one thing at full size.

## A model of the tree

The memory, the checkpoints and the time to open follow the number of pages, and not the bytes of keys and values.
`statedb.modelScale`, which only the linker can set, divides the size of buckets and pages. With 32, some 36 million keys have the tree of 300 GB.
Such a state says nothing of disk traffic, or of the sweep.

`scale make --age` writes random keys again with their own values, so the root stays, and the checkpoints grow as at the tip.
Its first version swept five times too often, since values had not shrunk with the buckets, and so wrote the whole tree at every checkpoint.
One flaw remains. No more writes can wait than there are keys, so the model's tree ends near 5 GB. A real one on a machine of 16 GB grows to about 10.

All figures below are real. Unless they say otherwise, they are from a machine with twice as many busy threads as cores.

## Opening the tree

A sixth of the full tree (777 MB), after 6,000 full blocks, cold, on 8 cores that had the disk to themselves. Three runs each, in turn.

| | Seconds | CPU, s | Reads | Read |
|---|---|---|---|---|
| Before | 3.8, 3.8, 4.8 | 11.3 to 12.7 | 156,933 | 1,556 MB |
| A subtree in one read, deltas past the page cache, and each shard loaded once | 1.6, 1.7, 1.7 | 6.3 to 7.1 | 15,758 | 1,487 MB |

That is 880 MB/s, so the bytes are what is left. The three changes were not timed apart; in a test, the first alone takes 1,513 reads to under 160.
Loading lazily was not built: one full block writes to every shard, and a shard's deltas cannot be read in part.

**At full size it first gained nothing.** On a quiet machine, both versions took 32 to 35 s to open an aged tree, read 9.3 GB, and *wrote* 5. Neither was at the tip when its run was ended, roughly 35 s later.
Other programs held half of that machine's memory, so the budget began small and was to grow as the node loaded. Opening asked for it only once, and wrote out the shards that did not fit, to read them back.
It now [asks before each shard](default-memory.md). That cause was read from the code, and the aged run has been repeated only [on a quarter of the tree](trial-of-joining.md).
A run with a young tree of 3 GB has: the node had opened it and replayed its saved blocks after 13.7 s, having read 3.8 GB and written 0.2, and was at the tip after 24.8 s. Its values were in memory-backed files.

## Which shards to copy

A checkpoint may write one byte of whole shards for two of deltas. It used to copy the oldest. But a shard that the sweep has just been through is at its smallest, and needs none of its deltas.
These are of 100 MB of state with the default's share of memory, imported in path order, over 2,400 blocks. Sizes are in trees, and reading is by the store's own count.

| Rule | Opening reads | The page log | Written to it |
|---|---|---|---|
| The oldest | 1.2 to 2.6 | up to 4.0 | 48 MB |
| Those that shrink by half, unless the log would pass 4 trees | 1.3 to 2.7 | up to 4.3 | 46 MB |
| **The same, with 5** | 1.3 to 1.8 | up to 4.7 | 40 MB |

With 4 the rule falls back to the oldest, and never finds the slack to leave that. We nearly dropped the idea, since it gained nothing in the model of the tree, and a seventh with half the memory.
It needs the sweep to go in path order. In a state that had grown from nothing block by block, the mean went only from 1.8 to 1.55, and the log from 2.8 trees to 3.9.

## Snapshots

| Change | Before | After |
|---|---|---|
| Readers that cut chunks are kept, in a 32nd of the budget. The server's CPU a GB, on a quiet machine, three runs | 7.6 to 7.7 s | 4.5 to 5.0 s |
| A chunk's leaves use the same room again. The taker's CPU a GB, in the same runs | 9.3 to 9.8 s | 8.4 to 9.6 s, which may be no gain |
| A link is told when its tunnel has drained. Over TCP, one run | 40 MB/s | 141 MB/s |

We had blamed TCP's rate on the server's poll of 10 ms. It was the transport's: 64 KB may wait in a tunnel, and it looked once a millisecond.

The bound is about 2 s a GB. Before these changes a server spent 1.6 s in sending packets, 0.5 in sealing them and 0.4 in reading, and those remain.
**The taker misses its limit of 6 s.** Its profile is flat: 3.0 s to verify and lay out, of which 1.1 is SHA-256, 2.2 to receive and open packets, 1.3 to write, and the rest in the scheduler and the collector.

## Signatures

| Way | One signature | Accepts what `crypto/ed25519` does |
|---|---|---|
| **`crypto/ed25519`** | 68 µs | |
| `curve25519-voi`, with its options for that, and a prepared key | 33 µs | yes |
| Its batches of 64 | 17 to 25 µs | no: a batch must multiply by the cofactor |
| Tables of our own for the key | not built | it would be our own cryptography |

The second was built in ab54297b, "Check the signatures of headers and certificates with a prepared key". Nine million headers went from 210 s to 138 on three busy cores, one run each.
Its tests found that the two agree on keys and nonces with parts of small order, every encoding of the small points, unreduced scalars and flipped bits.
**It was reverted.** The library's last commit is of September 2023, so it is not well kept, and this check is the node's root of trust.

Fetching the state while the headers link would hide all of that time, and was not built [until later](returning-without-waits.md#headers-beside-the-state), more simply. Chunks would then be imported under a certificate that is not yet tied to the checkpoint, and every path of a restart would have to allow for that.
It would save about 3 minutes of 50 for a checkpoint that is ten days old, and nothing for a recent one.

It is not simple, since the snapshot's invariant is that every imported chunk is of a final block on the checkpoint's chain. It could be built so:

1. Take the header that the highest certificate names, check both signatures, and prove chunks against it. Keys may change on the way, so this holds only under the newest rules that the node has checked.
2. Mark the download as not linked, in the same commit as its first chunk. A start must find that mark, and an older version must not resume such a download.
3. While the mark stands, neither roll the chunks forward, nor serve them, nor let them replace a state. Fetch the blocks above the first chunk's meanwhile, or the server may prune them.
4. Clear it once the saved final run joins the checkpoint to every chunk's block. If the two conflict, halt as now, and delete the chunks.
