# One fork choice for all unfinalized headers

**The problem.** The tree of headers kept 65,536 blocks of the head's chain. If finality stalled for longer, its root slid up, and package `trunk` took over below it: it linked certificates, searched the disk for rivals, fetched one at a time, validated it, and moved the state through recovery.
That was a second fork choice of 1,458 lines, which first ran 36 hours into an incident, or 2 on the fast chain. It had had ten bugs (B260, B261, B300 to B303, B330, B905, B935, B947).
The tree's own limit was still not strict, and was in no budget ([B931](bugs/B931-headers-beside-a-crowd.md)). And questions of ancestry walked parent by parent after every event, so a long rival was fetched in quadratic time.

## Options

| | Memory for a block | A day of the fast chain, 864,000 blocks | |
|---|---|---|---|
| Every header in the tree | 480 bytes | 415 MB | breaks P50 in hours |
| A compact entry for each: hash, weight, sizes, links | about 100 bytes | 86 MB | the smallest node has 6 MiB to spare, or under two hours. Every user of a header would still have to read it from disk |
| An index on disk, with fork choice over that | none | none | each new block's facts flow through reads, so the tip would wait for jobs |
| **Fold pages of the one tree** | 1 byte | 0.8 MB | users must cope with a link that skips heights |

The first three are arithmetic, and were not built. [B110](bugs/B110-head-stops-without-finality.md) had rejected the last, as every user of the tree would have to cope with a missing ancestor.
That was a wrong guess. Most users ask only whether a block is attached, ready or dead, and those facts flow over a long link unchanged. The few that need each header (applying, linking a certificate, placing the state, rolling a snapshot forward) already wait for jobs. They call `Tree.Need`, and try again.

## The design

[storage.md](../docs/storage.md#a-long-stall-of-finality) has the rules. Four choices keep it small:

- **No link skips a page's last height.** So a page is read back with no help from its neighbours, by the ordinary `Add`, and hashes decide which saved header belongs to which chain. Only in a stall of millions of blocks are pages [joined](bugs/B1381-headers-grow-in-a-stall.md).
- **Any change to a folded page makes it due.** The first block that a chain lacks is never folded, so it is asked for, and its arrival brings in its page. A withheld rival costs nothing, and there are no turns among rivals.
- **Short branches that have lost are dropped,** and only the best of them is remembered. If that could win again, because finality has ruled out the head, every page is read once.
- **Each node remembers one distant ancestor,** at the height that a Fenwick tree would use, once that is asked for. Pointers that are set on insertion, as in Bitcoin Core, would not do: our fragments grow downwards.

Pages began at 1,024 heights. With 32 branches side by side one such page is 16 MB, so they are 512. No format changed.

## Figures

These are the benchmarks in `internal/stages`, with tiny blocks, files in memory and one run each, on a busy machine. Before is 59c51928.

| | Before | After |
|---|---|---|
| `BenchmarkDeepReorg`, 20,000 blocks, where nothing is folded. This is the gain of the shortcuts alone | 4.4 s | 0.7 s |
| The same, 140,000 blocks | stopped after 300 s | 6.4 s |
| `BenchmarkStall`, heap after 100,000 blocks | 43 MiB | 57 MiB |
| The same, after 900,000. The growth is alike, and is probably the block index's cache filling | 51 MiB | 66 MiB |

The heap is larger as the head's chain may now use the room of the window. With other branches it no longer grows, where it could reach 262 MiB.
Folding added about 450 lines, so the stages lost about 1,000.

## What failed

- At first nothing was asked of peers while any page was due. A peer that kept announcing a folded header then kept a gap from ever being served, in one seeded story. Now only requests at folded heights wait.
- A header that was found lost while its branch was being validated cut that from the tree, and the node crashed when the head was to follow. No test in CI met that; fresh seeds did. 9,200 stories of deep reorgs and skips, with pages of 6 to 18 heights, have passed since.
- A page with more branches than the tree has room for was folded after each event, and read again for each submitted block. The page that is being filled now stays for half a second. `many-rivals` took 255 s before and 198 after, in one run each.
- The other tests of the stages, but for the slowest, were run once with room for only 14 headers. None crashed. Of the 22 that failed, two ran out of time and eight also failed with that window and no folding.
  One had found that a folded block on a dead branch was not seen as ruled out, which is fixed. By their messages the rest expect a listed reorg, no warning, or a node that holds more headers; they were not traced further.

## What it costs

- A reorg no longer reads the chain below its fork, so a damaged header there waits for the scrub or a query.
- The headers' share comes [out of the state's](bugs/B931-headers-beside-a-crowd.md#cost). On the fast chain a node with under about 150 MiB folds in calm. In one process the smallest then refused nothing with a certificate every 10 or 120 blocks, and for one read at each with one every 3,840. That was not run on a network.
- A start reads and hashes every unfinalized header, as it did.
