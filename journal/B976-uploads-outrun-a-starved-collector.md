# B976. Uploads outrun the collector of a node with more threads than cores

**Open.** It breaks P50. No data is lost and no answer is wrong.

## How it showed

Found by a review of [B966](B966-evicted-uploads.md), on real processes. A node with `--memory 32MiB` ran with `GOMAXPROCS=32` on three cores of a busy machine.
Beside 100 peers' unfinished messages, 300 callers uploaded queries of 900 KB to `--rpc` and `--metrics`, and called again as soon as they were answered or closed.

The node took 310 to 375 MiB in seven runs of seven, where P50 allows 288. With 16 threads it took 292, with 8 it took 277, and with 5 it took 281 (one run each).
With `GOMAXPROCS` unset, which also gives 5, it took 265 to 272 in seven runs of this and similar loads.

A node that sees 32 cores, of which other programs leave it few, may do the same. That was not run, and nor were 32 idle cores.

## Cause

It seems to be garbage, as in [B932](B932-proofs-on-many-cores.md). In the worst collections marking took 150 ms, and the heap grew by up to 90 MiB meanwhile, to 283 against a limit of 240. Uploads' buffers were the part that grew.
The budget for callers bounds what they hold, but not how fast those buffers are made and dropped: `readMessage` makes a new one at each growth, and evicts another upload to pay for it.

Ten profiles of the goroutines showed no crowd of evicted calls that waited for a worker.

## Fix

None has been tried. Large buffers could be used again, or could count against the budget until the next collection has ended.

## Tests

`e2e.TestBugUploadsOutrunAStarvedCollector` runs `starved-collector` of [the outside check](../lab/outside/README.md), and is expected to fail in some runs. No test inside one process shows it.
