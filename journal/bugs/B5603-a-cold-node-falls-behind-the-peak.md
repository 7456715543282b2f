# B5603. A cold node that loses half of its CPU falls ever further behind the peak

**Open.** At the chain's peak, a node whose state does not fit in memory falls seconds behind if half of its CPU is withheld. After a minute away it needs about 100 s to catch up, not 45.

Kind: behind. Promise: 5: P42.

## How it showed

It is `speed/01`, found by a model, as a tester. A real node had 8 cores, each withheld half of the time. In six runs of six it answered at only 116 to 169 of 200 blocks, 3.5 to 9.0 s late at p99, though it used a quarter of the CPU that was left.

`K20` of the ways to fail that were known at `695a081f` is of the same node, with nothing withheld on purpose. It was [back after 98 to 112 s](../../results/catch-up.md), and after a reorg of 20 blocks one stayed 3 s behind [until its run ended](../whole-job.md). That these have the same cause is only a guess.

## Cause

Two rules of `statedb`. `taskTimes.readers` takes a thread's wait for its core for the disk's, and cuts the readers to three. `writer.lags` is false for a cold state, so its sweep yields until it is late, and blocks then wait for whole steps of it.

## Fix

None yet. In a trial, the quickest sixth of the batches set the depth, and a cold sweep hurried like a cached one. That gave a p99 of 181 and 231 ms on a quiet host, and 454 to 1,962 on one that withheld more. The return after a minute was not tried with it.

## Tests

In `statedb`, `TestAWaitForACoreIsNotTakenForASlowDisk` and `TestTheSweepOfAColdStateHurriesBeforeBlocksMustWaitForIt` are expected to fail, and pass with the trial's rules.
No test in CI measures the times, which need a quiet machine: `bench/` has those runs.

## Cost

None.
