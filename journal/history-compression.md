# Compressing history

## The problem

Segments are compressed, but a node that catches up got `Payloads` as they are. Real diffs compress by more than half, and on a thin link catch-up is bounded by bytes alone.

## What was measured

One answer, medians of 41, real, on two cores of a shared machine at a load near 90. Zstandard is at its fastest level. The real diffs are those of 16 Ethereum blocks from 22,886,864, with no bodies.

| | Plain | Sent | To compress | To decode and hash: plain, as sent |
|---|---|---|---|---|
| Real diffs | 989 KB | 425 KB | 8.5 ms | 0.7 ms, 1.5 ms |
| The reference history, which is random | 822 KB | 822 KB, not compressed | 1.0 ms, wasted | 0.5 ms, 0.6 ms |

So a server that fills 1 Gbit/s with real diffs spends two and a half cores, and delivers 2.3 times the blocks. The reference rows gain nothing. The simulator charges 4 ms a MiB for either.
No catch-up was timed on real diffs, since the lab cannot make a history of them.

## Choices

- **The whole answer is one frame**, so that near-empty blocks share a window. Blocks on disk stay as they are, and hashes are of plain bytes.
- **The asker opts in.** A small client then needs no Zstandard.
- **A frame may expand at most 8 times**, and only to the size that it declares. The limit on a message alone would let 50 bytes cost a node a megabyte and two milliseconds,
  before any policy could see that nobody asked. A server pads what compresses better.
- Not built: decompressing in the fetcher, after it has matched the request. That needs no ratio, but every reader of an answer would have two forms to handle.

The fetcher's tests had bodies of zeros, and one failed at once because too few bytes moved. They have random bodies now, so their links are as loaded as before.
