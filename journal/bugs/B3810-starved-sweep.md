# B3810. A node that was short of CPU let its sweep fall behind, and then waited for it

**Fixed.** A small state is swept in short steps, a page is written once however it changes meanwhile, and blocks do not wait for a checkpoint that is only a few seconds late.

## How it showed

On real machines whose hypervisor withheld 40 to 60% of the CPU, a node with a small state waited 1.7 s for its roots at the peak, where `345deb1d` waited 1 to 19 ms. [B3740](B3740-blocks-waited-for-paced-checkpoints.md) had been only a part of it. That was before any release.

A developer (a model) reproduced it with the store alone. It began empty, and got a full block in five parts every 100 ms, 180 times. A cgroup limited its CPU to about what it needs, and `strace` delayed every sync.
Each row is one real run of the three builds side by side, on a busy machine, with the files in memory.

| Cores; delay of a sync | `345deb1d`: lag at p90; worst, ms | With the bug | Fixed |
|---|---|---|---|
| 0.55; 80 ms | 240; 379 | 1,418; 2,061 | 234; 315 |
| 0.58; 150 ms | 118; 155 | 1,532; 1,941 | 156; 180 |
| 0.70; 250 ms | 78; 108 | 1,475; 2,251 | 91; 144 |

A whole node with 340 MB of state, 0.88 cores and syncs of 20 ms took 2,009 to 4,177 ms at p99 from the last byte to an answer, and 249 to 847 once fixed. That is three runs of each in turn, with [patched pages](../patched-pages.md) too. It has not been run again on many machines.

## Cause

1. The sweep gives way to blocks, and a starved node always has one. It counted as late only with 32 MB due, which was half of this state. A write hashes every group of its bucket in which a leaf waits, so blocks grew dearer, and the sweep got still less time.
   A late block then waited for a whole step of 32 MB, or 230 to 320 ms. This was the main cause.
2. A growing state cuts most of its pages afresh. One that had got a leaf during its step was then swept again under the lock, which was about half of them. Mending only this left the worst lag at 2,075 ms against 2,415.
3. Blocks waited once three checkpoints were due, which is under three seconds of the peak. With the first two mended, syncs of 250 ms still gave 1,568 ms.

## Fix

A step of a small state is what two full blocks make due, and the next is late once as much again is. Leaves that come during a step are applied to its pages as ordinary edits, which reads only the buckets that were cut differently.
Blocks wait for checkpoints only after a gigabyte of writing, or an eighth of the free disk. A small state's restart can then [replay five times as much](../trial-of-patched-pages.md#what-was-tried), or about 5 s.

## Test

`TestTheSweepOfASmallStateHurriesAfterAFewBlocksAndTakesShortSteps`, `TestAPageThatGrowsDuringAStepOfTheSweepIsNotWrittenTwice` and `TestBlocksOfASmallStateDoNotWaitForAFewLateCheckpoints`.
