# B3740. On a slow disk, blocks waited for checkpoints that had given way to them

**Fixed.** Once two checkpoints are due, upkeep neither yields nor paces its writes. A block that must wait for a checkpoint waits for a second only if it is still needed.

## How it showed

On a machine with half of its CPU stolen and slow syncs, a node with a small state fell 7 s behind at the peak, between saving a block and answering from it. That was before any release.
A model that tested the state reproduced a like lag by delaying `fsync`, `fdatasync` and `sync_file_range` by 80 ms. Delaying only the first two did not show it. Nobody saw what that machine's threads waited for, so the same cause there is an inference.

These are single runs of real code on a busy machine, with a full block every 100 ms and the files in memory. The node had 470 MB of state, and a quota of 1.2 cores. The store alone had one core, and began empty.

| Lag, ms | `345deb1d` | With the bug | Fixed |
|---|---|---|---|
| A node, streamed blocks: median; worst | 763; 1,934 | 2,364; 5,220 | 440; 1,128 |
| Of that median, after the save | 194 | 1,967 | 48 |
| The store alone, whole blocks: p90; worst | 47; 90 | 631; 1,077 | 47; 72 |
| The store alone, blocks in five parts | 31; 99 | 1,034; 1,422 | 47; 228 |
| The same with 400 MiB of memory, not 128 | 29; 72 | not run | 58; 348 |

A run with the bug on the real disk reached 8,269 ms. A second run with the fix gave 402 and 1,085. The node's worst lag is now that of its saves. The store alone is still slower at worst than it was, when blocks come in parts.

## Cause

Before its syncs, a checkpoint had the logs written back a megabyte at a time, and waited for each, while blocks and the sweep added more. A slow disk never let it reach the end.
It was hurried only when three were due, and a block was already waiting. Even then it made a call for each megabyte, and the block went on to make a second checkpoint of its own.

Hurrying earlier, with the calls left in, mended whole blocks but left those in parts at 581 and 1,217 ms.

## Test

`TestUpkeepStopsYieldingBeforeABlockHasToWaitForACheckpoint` and `TestABlockWaitsForNoSecondCheckpointIfTheOneUnderWayIsEnough`. No test covers the calls that are left out, since a disk in memory has none.
