# B4050. On withheld cores, blocks and the sweep took turns

**Fixed.** The sweep of a state in the page cache stops yielding before a block has to wait for it.

## How it showed

A model that tested the node took its eight cores away in slices, and left it the worth of 2.5. At the peak its roots came 0.5 to 0.7 s after the last byte, and up to 3 s at p99, though it used under one core.
[The figures](../withheld-cores.md) are of real processes. Machines under a busy hypervisor had shown a like wait, and the same cause there is an inference.

## Cause

The sweep yields to every block, to keep the disk free. A slow node leaves no gaps between blocks, so the sweep made little progress until a block waited for it. [B3740](B3740-blocks-waited-for-paced-checkpoints.md) was the same with checkpoints.

## Test

`TestTheSweepStopsYieldingBeforeABlockHasToWaitForIt`.
