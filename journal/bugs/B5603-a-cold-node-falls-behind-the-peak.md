# B5603. A cold node that loses half of its CPU falls ever further behind the peak

**Fixed.** A wait for a core is no longer taken for a slow disk, and a sweep that lags runs beside blocks.

## How it showed

It is `speed/01`, found by a model, as a tester. A real node had 8 cores, each withheld half of the time. In six runs of six it answered at only 116 to 169 of 200 blocks, 3.5 to 9.0 s late at p99, though it used a quarter of the CPU that was left.

`K20` of the ways to fail that were known at `695a081f` is of the same node, with nothing withheld on purpose. It was [back after 98 to 112 s](../../results/catch-up.md), and after a reorg of 20 blocks one stayed 3 s behind [until its run ended](../whole-job.md). That these have the same cause is only a guess.

## Cause

Two rules of `statedb`. `taskTimes.readers` takes a thread's wait for its core for the disk's, and cuts the readers to three. `writer.lags` is false for a cold state, so its sweep yields until it is late, and blocks then wait for whole steps of it.

## Fix

The quickest sixth of the batches sets the depth, which does not fall while passes take two thirds of the time. A cold sweep hurries like a cached one, with four workers, and blocks wait for it only four steps later.
The script that showed it now passes, with a lag of 347 ms at p99. **But on a larger state, and hosts that withheld more, [the pace was still lost](../stalled-threads.md#longer-runs),** for a cause that has not been traced. The return after a minute is bound by the disk's reads, and [still misses its target](../../results/catch-up.md).

## Tests

In `statedb`: `TestAWaitForACoreIsNotTakenForASlowDisk`, `TestTheDiskGetsFewerReadersOnlyWhilePassesHaveTimeToSpare` and `TestTheSweepOfAColdStateHurriesBeforeBlocksMustWaitForIt`.
No test in CI measures the times, which need a quiet machine: `bench/` has those runs.

## Cost

A sweep that lags shares the disk with blocks and queries sooner. Up to four more steps' leaves wait in memory, which is 7 MB at most.
