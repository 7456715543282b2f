# B976. Uploads outrun the collector of a node with more threads than cores

Fixed by [reserving memory](../reserving-memory.md): an upload has one buffer, which it hands to the next, and is not copied to be decoded. `TestUploadsLeaveNoGarbageOfTheirSize` holds that, and the peak in `starved-collector` must now be within the bound. The rest of this page is about the first fix, which is deleted.

## How it showed

Found by a review of [B966](B966-evicted-uploads.md), on real processes. A node with `--memory 32MiB` ran with `GOMAXPROCS=32` on three cores of a busy machine.
Beside 100 peers' unfinished messages, 300 callers uploaded queries of 900 KB to `--rpc` and `--metrics`, and called again as soon as they were answered or closed.

The node took 310 to 375 MiB in seven runs of seven, where P50 allows 288. With 16 threads it took 292, with 8 it took 277, and with 5 it took 281 (one run each).
With `GOMAXPROCS` unset, which also gives 5, it took 265 to 272 in seven runs of this and similar loads.

A node that sees 32 cores, of which other programs leave it few, may do the same. That was not run, and nor were 32 idle cores.

## Cause

It is garbage, as in [B932](B932-proofs-on-many-cores.md). The budget for callers bounds what they hold, but not how fast their buffers are made and dropped: `readMessage` makes a new one at each growth, and evicts another upload to pay for it.
In a profile of one run those buffers were 8.8 of the 9.6 GB that the node allocated, at 0.5 to 0.9 GB a second.

Go's limit on the heap is soft, and the runtime stops slowing those who allocate once the collector has used half of the processor. Its metrics showed that this limiter kept coming on during the load.
In the worst collections marking took 150 ms, and the heap grew by up to 90 MiB meanwhile, to 283 against a limit of 240.

## Fix

Before an upload to `--rpc` or `--metrics` grows beyond 16 KiB, it waits without a worker while the process is over Go's limit (`awaitCollector`). It waits for at most a second at each growth, and is never refused for this. No buffer is used again.

These are the most resident MiB of a real node on three cores of a busy machine, with one figure for each run. The bound is 288. The second load is a query of one key of 450 KB.

| | Padded queries | One long key |
|---|---|---|
| Without the fix | **309, 315, 320, 331** | **341** |
| A first try, which also stopped waiting after two collections | 262 to 284, in ten runs with 32 to 128 threads on one or three cores | **295, 309** |
| With the fix | 273, 274, and 268 with 128 threads | 273, 274, 276, 276, 276, and 268 with 128 threads |

The runs of 320 and the second of 309 had a profiler.

## What that left

A collector that is starved for over a second lets the uploads go on, and other garbage than theirs does not wait at all. So the bound holds by measurement, with 12 MiB to spare, and not by a sum.
`--submit` and the admin socket do not wait. No run was made on 32 cores.

## Tests

`jsonrpc.TestBugUploadsGrowWhileTheHeapIsOverItsLimit` fails without the fix.

`e2e.TestUploadsKeepANodeWithAStarvedCollectorWithinItsMemory` runs `starved-collector` of [the outside check](../../lab/outside/README.md), with both loads. Its verdict on the peak is still allowed to fail. A scenario that does not measure both loads fails CI.

## Cost

While the process is over Go's limit, a request of over 8 KiB waits, and may be evicted meanwhile as any upload may. If the excess is not garbage, as with too low a `GOMEMLIMIT` or in [B931](B931-headers-beside-a-crowd.md), each such request is 1 to 4 s late.
Honest callers beside the crowd were counted only with the first try. Of their queries of 40 KB, 55 to 60% were answered in four runs, against 11 and 28% without it. Of those of 360 KB it was 55 to 63%, against 31 and 69%.

## Review

A tester who did not write the fix ran real processes on four cores, with and without it, once each. **The fix should stay, but it caused [B977](B977-waiting-uploads-evict-each-other.md):** while the live heap is over Go's limit, honest uploads are not only late, but close each other.

- A heap that garbage keeps at its limit delayed nobody. With `--memory 32MiB`, `GOGC=off` and full blocks, the node peaked at 254 MiB. It answered all of 1,890 queries of 518 KB and 2,081 of 70 KB, the slowest in 0.32 s (0.47 s without the fix). Of 200 large ones sent 100 at a time it answered 105, against 47.
- Nor did an embedder with no limit, or one that held 400 MiB of its own under a limit of 512.
- With `GOMEMLIMIT=8MiB`, queries of 12, 17, 40 and 900 KB took 0, 1, 2 and 4 s, and a subscription of 10 KB took 1 s. So a request that states its length waits only from 16 KiB. On `--submit` a call of 900 KB and a full block took 9 and 31 ms. The node stayed at the tip.
- SIGTERM, with 50 uploads waiting, ended that node with exit 0 in 0.8 s (0.1 s without the fix). By reading, `closeGrace` bounds that at a second for each port. Nothing hung.

The test in `jsonrpc` fails without the fix. The two tests in `e2e` passed in one run: `starved-collector` took 42 s and peaked at 276 MiB, and `hostile-callers` took 62 s and peaked at 283 of its 512.
They are stricter than before. The bounds and loads are the same, and a crash, a wrong answer or a load that was not measured now fails them. The time limits that were raised asserted nothing, since running out of time used to pass.
Reading found no likely cause of a failure by chance. They were not run on 32 cores. Where they skip, `lab/marked` still passes.
