# Measuring every goal of one node

Many figures for [one node](../results/one-node.md) and for [catching up](../results/catch-up.md) came from a busy disk, were extrapolated, or had not been run. This page has every run that replaced them, and what stands in the way of each miss. **The product was not changed.**

All runs are real, with seed 1. Unless they say otherwise they are of `519090a1` on the *shared machine*: the node had 8 cores of a virtual Zen 5 and the disk to itself, while the other 24 cores had a load of 80 to 390. One of those serves the disk's interrupts.
`fio` gave 103,000 to 136,000 aligned reads of 8 KiB a second, and 1.4 to 1.7 GB of synced writes.

## Back after a minute of the peak

The state had 6 GB, and three neighbours shared the node's cores, of which it used two. Each run went to its end.

| Memory for the state | Opened, s | At the tip, s | Writes a second | MB read; written, a block |
|---|---|---|---|---|
| 269 MB, the share of 300 GB on 16 | 2.8, 3.0, 3.0 | 97.6, 105.8, 112.3 | 66,500, 64,500, 63,100 | 34; 8.7 |
| 304 MB, by a mistake | 2.7 | 117.1 | 62,000 | 32; 7.7 |
| 269 MB, and the full size's reserve of 850 | 4.9, 4.6 | 86.1, 87.1 | 72,000, 71,400 | 30; 6.1 |
| `28fb20fa`, with the share of its default: 10 MB | 25.8 | never: 1,913 blocks behind after 176 s | 12,000 | 135; 46 |

The reserve lets the sweep rest, and the node then did 77,000 and 80,000. That ended after about 1,000 blocks, probably because the small state's value log may hold only a fifth of it. At 80,000 throughout, as 300 GB might have, the return would take 70 s. The limit of 45 needs 102,000.

**The disk is the bound, and it is lower than `fio`'s usual figure.** The store alone, resting, did 83,000 to 84,000 writes a second, which is 75,000 reads. Its lanes were at work for 95% of the time.
Its reads begin and end on sectors of 512 bytes, and this disk is slower at those. These are of `fio` on the state's own files, for 2 or 3 s each:

| Reads | A second |
|---|---|
| 8 KiB, aligned to that, from one thread | 102,000 to 122,000 |
| 12 KiB, aligned to 4 | 90,000 |
| 7 to 8 KiB, aligned to 512 bytes, from one thread | 72,000 to 88,000 |
| The same from two to eight threads, in batches of 1 to 60 | 67,000 to 75,000 |

| Tried on the store alone | Writes a second | |
|---|---|---|
| Eight readers, and not four | 86,000 against 83,000 while resting; 69,000 against 64,000 with the sweep | a third more CPU, and twice the queue for saves and queries. One run each |
| Buffers that begin on a page, or where the file's offset does in its page | 78,000 to 82,000 against 83,000 to 84,000 | no gain |
| Reads that begin on 4 KiB | 87,000 and 91,000 | 34 MB read a block, against 27 |
| Reads of whole blocks of 4 KiB: "Try reading buckets in whole blocks of 4 KiB", and its revert | 85,000, 94,000, 96,000 and 97,000 | 40 MB read a block |

The last gains 2 to 17% here. But the goals assume a disk of 700 MB a second, where by arithmetic it would lower the bound from 94,000 writes a second to 66,000. So it was not kept.

I had expected idle gaps between runs, or too shallow a queue, and found neither. With the sweep, blocks waited for it for 8% of the time, and it moves 12 MB for each. So the node is within a tenth of the store, and the store at what the disk gives such reads.
Only smaller reads would help, which is [a new format](keeping-the-disk-busy.md#what-stands-in-the-way): this disk gives 120,000 to 129,000 of up to 4 KiB.

## Longer absences, and snapshots

**Twelve hours** were run at a hundredth: `scale make --keys 23437500`, roots for blocks of 131,072 bytes, and `scale join --returning --blocks 4320 --lag 180`, with the server's upload held to 125 MB/s.
The node was at the tip after 15.5, 18.2 and 17.8 s, having read 7.4 GB and written 4.8. That is the whole state written once, as a spill does, and half the bytes that a read for each write would take. The release took 44.1 s and read 17 GB, in one run.
A hundred times those bytes take 29 minutes at 700 MB a second. But the node had 700 MB, where its share would be 160, and nobody has run a spill of 300 GB.

**Scaled time** had the corrected cap of `21100kB`. Joins took 71.8, 71.3 and 71.9 s, and returns 90.5, 89.1 and 90.6. The release, at `19MB`, which it counts without headers, took 63.3 and 191.3. So its join was the quicker, by 8 s, in one run; that was not traced.

**A snapshot** cost its taker 5.8, 6.6 and 6.4 s a GB, so two runs miss the limit of 6. [No line of that is large](returning-without-waits.md#the-cpu-of-taking-a-snapshot).

## A restart with a large tree

`bench/full-tree.sh`, at `63c3664a` on the quiet machine. The model had 36 million keys, 41 GB of files and a tree of 5.4 GB, in a cgroup of 16.

| | First | Second | Third |
|---|---|---|---|
| Opened, having read 9.2 GB, s | 10.9 | 10.4 | 10.6 |
| At the tip, s | 27.8 | 25.5 | 25.2 |
| Before the kill: last byte to answerable, median and p99, ms | 58, 88 | 57, 69 | 57, 104 |
| Before the kill: CPU a block, ms | 190 | 182 | 187 |

The node lost ground for 5 s after opening, and then gained 9 to 16 blocks a second. A true tree grows to about 10 GB. That would open in 20 s and be 250 blocks behind at 25, so at 9 a second **it would miss the limit of 45 s by about 10**.
The model's reads are also a third of their true size. And a block took half as much CPU again as on the state of 6 GB, which may be the deeper tree's or the model's. That was not traced.

## Joining 300 GB, by arithmetic

A link of 1 Gbit/s carries the state in 47 minutes, or 51 beside the peak's blocks. The node then has the blocks of that time to apply, and the 18,000 that were above finality.

| | Writes to apply | At 64,000 a second, less what arrives | In all |
|---|---|---|---|
| Ordinarily | 23 million | 7 minutes | 54 |
| At the peak | 194 million | 135 minutes | 186 |
| The same, if final blocks cost nothing | 72 million | 50 minutes | 101 |

So the peak's limit of 75 minutes needs at least 90,000 writes a second above finality.

## A block every 2 s

Each round ran a cold node, a warm one and one with slow fsyncs on the same 8 cores, with their blocks 0.6 s apart or more. In the second the neighbours were on those cores too.

| | First round | Second | In the way |
|---|---|---|---|
| CPU a block: cold; warm, ms | 188; 163 | 159; 141 | [hundreds of small wake-ups](one-reader.md#the-budget), and [the store's layout](patched-pages.md#what-stands-in-the-way) |
| Last byte to answerable, median and worst: cold; warm, ms | 6.3, 28; 3.5, 4.6 | 6.2, 21; 4.3, 12 | |
| The same with fsyncs of 5 ms | 14.5, 17.4 | 14.2, 18.4 | [two waits in a row](head-record.md#fewer-waits) |
| A reorg of 20, s | 3.12, 3.21 | 3.23, 3.31 | [the sequencer's uplink, and surplus chunks](reorg-at-link-speed.md#one-block-every-138-ms). It took the node 2.5 to 2.7 s of CPU |
| The same with the sequencer on 1 Gbit/s | 2.77 | 2.90 | not traced. The simulator gives 2.2 |

## One bad sector

A node joined a chain of 3 GB at the peak, from one real peer on the same cores and disk. It was watched for 30 s, a sector of its buckets was zeroed, and it was watched for 30 more. It met the damage each time. Every proof was right, and none was refused.

| | First | Second | Third |
|---|---|---|---|
| The worst block's lag: before; after, ms | 2,150; 192 | 196; 314 | 155; 201 |
| The slowest query: before; after, ms | 153; 49 | 24; 39 | 30; 21 |
| The join, s; the server's CPU a GB, s | 12; 5.6 | 38; 20 | 56; 27 |

The lag of 2 s came in the 30 s after the join, on a sound disk. The slow joins came while the machine's load was over 200, and finality stood still, so the server had ever more blocks to undo for each chunk. Neither was traced.
The release, in one run, joined in 66 s. After it met the damage it applied no block for the remaining 26 s, and refused 25,968 queries of 29,969.

## Ten minutes of the peak

These are of `63c3664a` on the *quiet machine*, another of 32 cores with nothing else on it. The last column ran for 317 s, between the second and the third. No query was refused, and no node logged a warning.

| Queries a second | 5,000 | 5,000 | 5,000 | 20,000 |
|---|---|---|---|---|
| Tip lag: p50, p99, worst, ms | 148, 252, 415 | 137, 153, 172 | 134, 152, 169 | 160, 182, 209 |
| Last byte to answerable, the same | 61, 134, 302 | 50, 66, 85 | 49, 67, 80 | 58, 77, 96 |
| A query at p99: in all; in the node, ms | 7.8; 6.4 | 5.4; 5.3 | 5.2; 5.0 | 12.9; 9.6 |
| CPU a block without queries, ms; a query, µs | 122; 245 | 141; 181 | 139; 167 | 137; 132 |
| Written a block; resident at most, MB | 8.6; 909 | 8.6; 916 | 8.6; 939 | 8.6; 868 |
| `fio`: reads a second | 140,000 | 111,000 | 109,000 | 108,000 |
| The cores' wait for the host's, s | 1,060 | 58 | 5 | 95 |

A block's 3,800 reads take 45 to 55 ms at the rates above, so the limit of 45 is below this disk's bound, and a query waits behind them. CPU and writing are [the layout's](patched-pages.md#what-stands-in-the-way).
A query's CPU is the rise in the whole node's, so it includes what blocks lose by sharing the cores. It is higher than the release's 140 µs, and was not profiled. The release's ten minutes were one earlier run, which ended not live.

On the shared machine the neighbours and the sequencer, which are one process, had too little CPU to keep the pace. So tip lag says nothing in these two runs.

| | Result |
|---|---|
| 31 times the memory | All 6,000 blocks came in 600 s, but up to 23 s late and in bursts. Last byte to answerable was 24 ms at the median, 288 at p99 and 900 at worst. No query was refused, and their p99 was 6.4 ms. A block wrote 12.9 MB. In the 200 blocks before, with more in memory than its share, p99 was 909 ms and a block wrote 23 MB |
| 20,000 queries a second | **It failed.** The sequencer fell over 30 s behind its own dates. The node then refused a query, as it was applying blocks that it had fetched, and that ended the caller. Blocks were up to 30 s late, and 4.8 s from their last byte |
