# B20. Headers were loaded into memory without bound, again at every start

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A snapshot whose first chunk was old took a real node to 2,477 MiB of the 1,280 allowed. So did adding `--checkpoint` to a node that was still linking, and importing an export without a certificate.
A peer that withheld all certificates did the same as that export. The index's fingerprints grew by four bytes a block.

## Cause

The tree held every header from its root up to a window above the head, or above a snapshot's newest chunk, and nothing bounded that distance.
A run of final headers that was dropped from the progress was read into memory as if it were not final.

## Fix

[One rule](../../docs/storage.md#a-long-stall-of-finality): above the root there are at most a set number of headers of the head's chain, and a few windows of others.

- During a snapshot the root moves up over the saved blocks. Rolling forward reads their headers back, 4,096 at a time.
- The window stops following a head that is more than one block for each 2 KiB of `--memory` above finality. The node warns, and goes on when a certificate comes.
- A change of checkpoint keeps every run that a certificate made final. Of a run that only the old checkpoint did, all but the top 4,096 headers are deleted.
- An export that ends above block 524,288 and below finality carries the certificate, with the headers up to it. An import without one stops at the bound, and says why.
- Fingerprints are kept for the highest 2,560 pages, which is 40 MiB.

## Tests

The two first cases in `internal/stages/snapshot_test.go` pass. The tests in `internal/stages/memory_test.go` fail on the old code.
`internal/ops/offline/long_export_test.go` and `blockstore.TestASearchOfAVeryLongChainKeepsOnlySoManyPrints` hold the last two points.

The real cases were run again, once each, the first two on 9 million blocks from `lab/longchain`, with real nodes and the default `--memory`:

| Case | Most resident | |
|---|---|---|
| A first chunk at block 4,999,100, the rest 4 million blocks later, and a restart on the way | 239 MiB | live after under three minutes, with no damage reported |
| `--checkpoint` at 7 million, added after 3.9 million headers had been linked | 84 MiB | live after 2 s |
| A chain of a million blocks, of which ten are final | 541 MiB | the head stopped at 589,834 |

The first chunk was not older for want of disk. The import was run only with lowered bounds, so its memory has not been measured.

## Cost

If finality stalled for long enough, the head stopped. That was [B110](B110-head-stops-without-finality.md), whose fix replaced that limit and the one on an import.
An export has format 3, and one of old blocks grows by 310 bytes for each later final block. A search by hash reads the index's pages that are over 10 million blocks below the tip. Its time was not measured.

## Review

Someone who did not write the fix read it, above all the error paths of rolling forward, and found no fault there. The real cases were not run again.
The limit on a stall of finality broke promise 5, and became [B110](B110-head-stops-without-finality.md). Its warning came only once in a process's life, and now comes in each stall.

Two tests had been altered, and are as strict as before. `e2e/empty_blocks_test.go` writes the export's new version.
The peer of `internal/stages/harness_test.go` passes over a gap at whose heights its chain has no block. That happens in one test, for a heavier header of a false height.
The node is right to ask below that header. The peer sent nothing new, took that for an answer, and so looped; the node's head was not held up.

## After B110

That fix changed what is held in memory, so the real cases were run again at `13df39dc`, once each, with the default `--memory` and so 1,280 MiB allowed. The machine was overloaded, so the times say little.

| Case | Most resident | |
|---|---|---|
| Of 9 million blocks: the first chunks at block 4,999,100, the rest 4 million blocks later, and two restarts on the way | 188 MiB | live after about ten minutes, with no damage reported |
| The whole state at block 4,999,100, and then 4 million blocks applied, with a restart | 363 MiB | live |
| `--checkpoint` at 7 million, added after 4.9 million headers had been fetched | 132 MiB | live after 13 s |
| The archive of those 9 million blocks | 336 MiB | |
| A start on a million blocks, of which ten are final | 357 MiB | live at the last |
| The export of that million, and its import | 402 and 436 MiB | in 471 and 235 s |
| The export of the first 2 million of 5 million blocks, and its import | 108 and 477 MiB | in 78 and 202 s |

The second case is a try at the first that missed its moment. Another try missed it too, as the node found the full archive at once.
